# Many commits to one table

## The problem
Twenty writers got two commits a second from one table of a warehouse, because a commit is a dozen requests in a row and only one can win. Each commit also added a manifest, and
a metadata file with all snapshots so far. After 2,000, a cold read of one row took 14.7 s.

All figures are from `python -m bench commits`: two coordinators, and a store with a median of 25 ms and a p99 of 200 ms. The machine was busy, and each rate is of one run.

## Group commit
| | 20 writers, commits a second | an `INSERT`, median | 60 writers |
|---|---|---|---|
| `92472dba` | 2.1 | 6.9 s | |
| Groups, and planning with one look at the table | 8.9 and 9.9 | 2.0 s | 20.0 |

The two changes were not measured apart. **The target of 20 a second from 20 writers is missed.** Writers that wait for their answers would need each `INSERT` to take a second,
and a lone one takes 0.75 to 0.95 s. On top of that it waits for the group before its own, and for the other coordinator's, which makes its group begin again. What is left to try is to
send all appends of a table to one coordinator, to write manifests while they wait, and to begin a group before the last has its head.

Two designs were considered and not built. One snapshot for a whole group would save the manifest lists, but a write's lease, its count and the collection of its files all go by its own snapshot. A record for
each append would keep the log's format, but records are written one after the other, and each needs a metadata file.

So a record now names its followers. An earlier release reads such a record rightly, but would not find a follower's receipt, and might commit it again. Groups therefore begin only once the
ledger's archive has shut those releases out. A try that is in doubt never joins one, and any error ends a group, so that errors are still judged for one statement at a time.

## Merging manifests
Iceberg's library merges all small manifests once there are 100, and so copies the same entries again at each merge until a manifest is full. Tiers with a fan-in of 16 copy each at most three times, and leave at most
15 manifests in a tier. Entries are copied as bytes, so nothing is lost that our decoder skips. The price is that manifests of different writers or table schemas are not merged with each other. If a tier has 16 of those,
each commit reads them in vain.

| after 2,000 commits, over a new table's time (medians of 5) | a cold read | a commit |
|---|---|---|
| As written | 2.02 (0.63 s) | 1.07 |
| After compaction and expiry | 0.81 | 1.03 |

## Old metadata files
A commit deletes the file that leaves the table's metadata log, as Iceberg's library does when asked. The proof that a REST write is absent reads only files that are still in that log.
