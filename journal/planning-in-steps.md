# A statement has a thread only while it computes

12,000 tiles in 10 s had a p95 of 10 to 19 s, with most cores idle. We suspected that each statement kept its planning thread while it waited for
the catalog. All figures here are from a machine of 32 cores that others kept busy, and **each is of one run** unless several are given.

## The cause
`bench tiles --coordinators 1 --workers 2 --clients 64 --duration 5`, on `32a1daa5`, with a catalog of 50 ms:

| `--planning-threads` | tiles a second | p50 |
|---|---|---|
| 16, of which one user gets 12 | 143 | 0.42 s, of which 0.40 before acceptance |
| 128 | 600 | 0.09 s |

## Options
| | |
|---|---|
| More threads | The limit moves, and a slower catalog finds it again. The threads were also what bounded the memory and the requests of planning. |
| Pin the tables first, and then take a thread | Not built. Views need parsing between two pins, and a scan still waits for its manifests. |
| A second tokio runtime | Not built. It has no turns for users, and one poll may compute for 30 s. |
| **Poll the statement on a pool, and give the thread back after each poll** | Chosen. A tile takes two or three steps. The bulkheads for each set of catalogs went, and [an open bug](bugs/cluster/promises-stuck-joins-hold-up-other-joins.md) with them. |

Thousands of statements can now be under way, so what the threads had bounded needs bounds of its own. The memory that a statement holds between steps
comes out of half of `--planning-memory`, and requests pass a window for each catalog and each bucket. A crowd of over about 96 large, cold
statements of one user is therefore refused with 429 where it used to queue. The windows have high lower bounds, since they halve when an answer takes twice the
least latency, and with a cloud's spread most answers do.

One cost remains. A statement that loads a manifest for others goes on only when it gets a thread, so they can wait for its user's other statements.
Statements that have begun go before new ones, which keeps that wait short.

## Shared looks
A caller joins only a look that has not begun. With one look at a time, each tile would wait for one and a half, and a slow answer would hold up all. So looks overlap, and each
gathers callers for 10 ms times the number under way. That gives about 45 looks a second at a latency of 50 ms, and 10 at 1 s (calculated).
Only what says which snapshot is current is shared: the metastore's answer, a folder's listing, and a metadata file's version. The rest stays in the statement's
own scope, where its memory is counted. Sharing was not timed by itself.

| `bench tiles` | load average | a second | p95 | failed | ms a tile: coordinators, etcd | calls to etcd |
|---|---|---|---|---|---|---|
| `32a1daa5` | 61 | 177 | | 6,438 | 9.5, 3.8 | 1.5 |
| Steps and shared looks | 55 | 1,172 | 0.34 s | 0 | 3.7, 2.2 | 1.1 |
| The same, under `perf` | about 80 | 772 | 8.9 s | 0 | 4.1, 1.3 | 0.3 |
| The same | 71 | 470 | 18.8 s | 342 | 4.8, 1.6 | 0.3 |
| With logs from the owner, and the archive | 71 | 565 | 14.4 s | 0 | 4.6, 1.6 | 0.3 |

Clients gave up after 35 s in the second and third run, and after 20 s in the others. In the last, etcd took over 100 ms to apply some full transactions, and coordinators
kept pausing their acceptances for it. So the ledger is the next limit.

## Where a tile's 4 ms go in a coordinator
| | % |
|---|---|
| Parsing; binding; optimizing | 1; 6; 10 |
| DataFusion's physical plan; pruning and splits; lowering, stages and encoding | 6; 7; 5 |
| Three HTTP requests, without their reads of the ledger | 14 |
| The ledger's client, of which zstd is 5.5 | about 18 |
| The scheduler | 4 |
| Switching and waking threads | about 13 |

No part is large, so 3 ms with etcd is out of reach without reuse or fewer writes. We had guessed that threads with cold caches cost much: with 2 in place of 32 for the
runtime it was 3.8 ms against 4.0, and with 2 planning threads as well 3.8. That was left alone. etcd's time follows its calls: about 0.8 ms a tile, and 1.6 ms a call.

Three small things changed, of which none was timed by itself. Trino's statistics are a struct and no longer a JSON tree, the fleet is listed once a tick and not
for each query, and a coordinator takes a short query's ended log from its owner. That spares about two reads of the ledger for a tile whose links reach four coordinators at random
(calculated). The hint is in the id, because earlier releases compare a link's whole query string.

## Many appends
Runs of small manifests are merged once, and cached by their members. A run ends where a name's hash says, so an append changes one run, at whichever end of the list its writer puts it.
Pruning also no longer changes threads for each manifest. `bench tiles --appends 200 --clients 64 --duration 6 --coordinators 1 --workers 2`:

| | a second | ms a tile: coordinator, workers |
|---|---|---|
| `30fea0d4`, by another script, after 100 appends; after 400 | 80; 33 | 25, 12; 74, 36 |
| Merged runs | 166 | 5.7, 12.4 |

A new table costs about 4 and 1.6 ms. So the target of 0.7 of its rate is missed, by the workers: a cached file of 600 rows costs them 55 µs. A quarter of that is pruning its one row group, and
a sixth each opening it, finding its columns in the cache, and filtering. To skip the pruning for cached files would make a condition's error depend on the cache. The cure is compaction, or reusing partial aggregates.

## Large results
The next page is encoded while a Trino client parses this one. It is tried for one page in 16, and goes on while the client comes back to the same coordinator.
A client that parses the JSON read 3 million finished rows in 4.05, 4.32, 5.0 s before, and in 3.36, 3.57, 3.58 s after, in alternating runs on four busy cores.
