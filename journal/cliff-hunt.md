# A second hunt for cliffs, with a generator

[The first](cliffs.md) used 74 queries, written by hand, over TPC-H. Its keys are even and it has no NULLs. `scripts/bench cliffs`
fills 44 shapes at random, over a shop's events with hot keys and NULLs, at two sizes, and checks each answer against DuckDB.
It compares CPU seconds, and the *span*: how long the stages must take when each has all cores. Both can be had on a busy
machine. All figures here are single runs on one, with 2 workers of 2 cores and 4 million events.

FIGURES

## Equality deletes
Each row was looked up in each delete file. With 100,000 deleted keys, 300 files took 190 times as long as one.

| option | |
|---|---|
| Merge the files for each data file, and cache that by the list | Not built. A table that is upserted has another list for every commit, so the work would be quadratic again. |
| One table with each key's highest sequence number | Not built. It would have to be kept for each snapshot and partition, and splits would have to carry those numbers. |
| **One table for a run of files, from the newest back** | Chosen (`scan/deleted_keys.rs`). Each key knows how far back its newest file is, so the table serves every list that ends with part of the run, and grows when a longer one comes. |

300 files now take 0.35 s where one takes 0.33, warm, in a build without optimization. A new commit starts a new table, from
cached bytes. One that outgrows its part of the cache is built again for each row group, as the sets were before.
