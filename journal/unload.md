# Exporting files with `UNLOAD`

## The problem
Every row of a result passed through one coordinator and one client. Users asked for Athena's `UNLOAD`. Its readers list a folder, so nothing tells them which files count. But a task may run several times, and a worker that was declared dead may finish a file long after the query has ended.

## Options
Only the last was built. The others fail on paper.

| design | why not |
|---|---|
| Workers write public names, and the collector removes the losers' files | A reader sees doubled rows until the next sweep, and again after any zombie. |
| One name for each task, which attempts overwrite | Two attempts need not make the same rows or the same number of files, as under `ORDER BY random()`. |
| Workers leave multipart uploads open, and the commit completes the winners' | It saves the copy, but is only for S3, and the upload's state would have to be in the log. Worth a try if copies prove slow. |
| **Workers stage their files, and the commit publishes the winners'** | Chosen. It costs a hard link on a disk, and a copy within a bucket. |

It adds no commit machine. An `UNLOAD` is an intent like any other, so the scheduler's prepare, its tries, the fence, the ledger's locks and the collector all serve. `Catalogs::of` gives it a catalog that has no name and no table.

## Details that matter
- **A staged file begins with `_` and has no format's extension**, and so does its folder. Hive and Spark pass over the folder, but DuckDB's `**/*.parquet` would not.
- **Statements to one place exclude each other by the ledger's locks.** A claim file would need a conditional delete to be released safely.
- **The decision to take files back is logged.** Otherwise an owner that was paused after a failed copy could wake and delete what its successor has published.
- **On a disk the copy is `copy_if_not_exists`.** The library's plain copy links to `name#1` first, which a reader could see and a crash would leave.
- **Arrow's CSV and JSON writers are not used.** The first spells NULL and the empty text alike, and the second spells NaN as `null`. The query's own casts spell the values, and `write/lines.rs` joins them.
- **The right is `external_location` in a rule for all tables.** Somebody who may declare tables in one schema did not gain the right to write files by an upgrade.

A wrong guess: binding the query with its order was not enough to keep it. The planner shuffled the sorted ranges again, to make files of a good size.

## Figures
Through Trino's Python client, with two workers of two cores, on a disk. The large input has 2 million rows of five columns. The build was **unoptimized** and the machine overloaded, so only the ratios mean much. Each range is of three runs; the large `SELECT` ran once.

| statement | 100 rows, s | large, s | CPU s: workers | coordinator | client |
|---|---|---|---|---|---|
| `SELECT` | 0.03 to 0.06 | 19.0 | 1.3 | 6.6 | 13.2 |
| `CREATE TABLE AS` | 0.22 to 0.31 | 3.1 to 3.5 | 2.6 to 3.0 | 0.3 | 0.02 |
| `UNLOAD`, Parquet (50 MiB) | 0.18 to 1.22 | 2.8 to 5.4 | 2.7 to 8.7 | 0.3 | 0.02 |
| `UNLOAD`, CSV (143 MiB) | 0.26 to 1.11 | 5.1 to 9.1 | 7.3 to 8.1 | 0.5 | 0.03 |
| `UNLOAD`, JSON (212 MiB) | 0.20 to 0.47 | 10.4 to 16.5 | 17 to 19 | 0.7 | 0.05 |

The first statements also paid for cold workers. An optimized build, and the copies in a real bucket, have not been timed.

## Under churn
Four clients exported 100,000 rows again and again for 100 s, to a disk, in all three formats, some with `ORDER BY random()`. Meanwhile 18 workers were killed, reclaimed or frozen, and 10 coordinators killed or frozen. Of 274 statements, 50 ran a task again and 13 were taken over. The 247 that completed had each row once. The 27 that were cancelled left no public file, and every staged file was collected.
