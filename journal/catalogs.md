# Several catalogs, and one that hangs

## The problem
Tried as the head of a data platform would, the engine saw one schema of one catalog, and neither a Hive Metastore nor Glue. No pilot
could start. And none of the cure could be allowed to slow a dashboard tile.

## The shape
A `Metastore` answers three questions: which schemas, which tables, and where one table is. It never reads a table. `Catalog` puts the
rules for capitals, the retries and the readers' caches round it, so a new kind is one file and one arm of a `match`. Above that, SQL sees
one trait, `Tables`, through which every lookup and listing goes; access rules are a wrapper round it. `"t$files"` and time travel are
asked for under the name of `t`, so that a rule for `t` covers them.

| for Hive and Glue | |
|---|---|
| `iceberg-catalog-hms` and `-glue` | They are a release behind our `iceberg`, know only Iceberg tables, and bring a Thrift framework and the AWS SDK. |
| **Our own clients** | Chosen. Five read-only calls of Thrift, whose values describe themselves, and four of Glue's JSON, signed by `object_store`. No new dependency. |

## Nothing is cached that could be stale
Trino users set a time for which a metastore's answers are kept. Our promise is that a commit from before the submission is in the
snapshot, so each query asks, once for each table, and all tables at once. What is kept is keyed by the metadata file that the answer names.
REST's `If-None-Match` would save bytes but no round trip, and we had no server that honours it, so it is not built.

## What the catalog costs
`scripts/bench small --rest-catalog` puts the same files behind a REST catalog. The first run doubled the median, from 21 to 40 ms, and
the catalog looked guilty. It was mostly not. On a busy 32-core machine, medians of 200 tiles:

| | submission, ms | then to the last page, ms | tasks |
|---|---|---|---|
| A folder of Parquet files | 12.0 | 12.8 | 1 |
| The same as Iceberg, by its location | 11.8 | 20.8 | 8.5 |
| The same through Apache's REST server, which alone takes 5 ms | 15.7 | 19.7 | 8.5 |
| After the change below, in a later run: the folder | 12.7 | 15.4 | 1 |
| Iceberg by its location | 13.6 | 14.4 | 1 |
| Through the REST server | 18.3 | 13.5 | 1 |

A manifest has bounds for whole files, so a week's tile looked as large as the files that hold the week, and was cut into tasks
that mostly found nothing to do. Now a filtered scan of at most 16 files reads their footers while it is planned (`iceberg/row_groups.rs`).
That costs one more round trip the first time that a coordinator meets a file.

So a catalog costs its own time to answer, and nothing more. `scripts/bench burst`, with 600 tiles in 10 s on six workers, says the same. These are single
runs on a machine with several times more load than cores, so trust the CPU and not the times:

| | the fleet's CPU, s | median, ms | p95, ms |
|---|---|---|---|
| A folder | 10.1 | 56 | 135 |
| Through REST, planned by files | 15.4 | 75 | 185 |
| Through REST, planned by row groups | 10.1 | 49 | 102 |

With the tables in a bucket at a cloud's latency, one run of `small` had a median of 51 ms from a folder and 27 ms through SeaweedFS's catalog, which was not
delayed: a folder is listed for every query. Queries that arrive together could share one request to the catalog, if it began after all of them. Nothing here
called for that, and it is not built; a catalog that throttles would.

## Listings
`information_schema.columns` pinned every table of its catalog, and `system.jdbc.tables` would have asked every catalog. With thousands of
tables, each click in a BI tool would take minutes, and one catalog that is down would fail them all.

| | |
|---|---|
| Look for `table_name = '...'` in the syntax | Each tool has its own spelling: `LIKE ... ESCAPE`, `lower(...)`, `IN`, a join, a CTE. |
| **Plan with the listing empty, then fill it** | Chosen. The optimizer has by then pushed every filter to the scan, and whichever of them need only names are evaluated on the names, level by level. They are still applied to the rows, so a filter that is passed over costs only time. |

## A catalog that hangs
A query waits for its pins on one of 16 planning threads, and a request to a catalog may take 30 s to fail. We stopped the REST server with
SIGSTOP and sent it ten queries a second, beside 40 queries on a folder:

| | the folder's queries |
|---|---|
| Timeouts alone | 37 of 40 had no answer within 30 s |
| With the breaker | All answered: median 32 ms, slowest 0.48 s |

Shorter timeouts would fail a metastore that is merely slow, and a cap on calls alone would refuse a burst against a healthy one. So the
breaker goes by silence: after 2 s without any answer, two calls go on waiting and the rest fail. A late answer doubles into the next
patience, or else a query on three tables could never succeed against a metastore that always takes 3 s. Commits do not go through it.

The test of many clients through restarts of the catalog first failed in its writer, which was told that its last commit had never happened. The reference
server had given an old answer. With one connection to its SQLite file in place of two it does not; we suppose that the other had been left in a read.

A store that hangs still holds those threads, but then no query can run anyway.
