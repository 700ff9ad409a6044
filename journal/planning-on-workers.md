# Planning large scans on the workers

## The problem
Every file of a scan was listed before its query was accepted, and stayed in the plan. 493,000 files took 8 s and 1.3 GiB of a coordinator, and more were refused,
even for `LIMIT 10`. Only 15 of 60 scans of 82,000 files were accepted at once.

## The design
A scan of over `--listed-files` is accepted with its manifests. An exact stage, which is always saved, turns them into splits. Its rows are runs of
neighbouring splits, and the scan's tasks read ranges of its partitions.

| question | chosen | not chosen, and why |
|---|---|---|
| What is a row? | A run of up to a sixteenth of `--split-bytes`, cut at places that depend only on its manifest | A file, routed by its hash: every task would load the deletes of every partition, and every row would repeat their lists. |
| Which partition? | The manifest's hash, plus steps of the golden ratio | In turn: more even, but an append or another filter would move every run away from its cache. |
| How many tasks? | From the number of runs that are left, at most 4,096 or 16 a slot | One for each `--split-bytes`: an owner's memory would still grow with the files. |
| When does the scan start? | When the stage has finished, or beneath a `LIMIT` each wave of it | With the first manifest: its tasks could not be counted from what the filters leave, and each reads every producer. The cores are busy either way, so it would gain only the stage's tail and an earlier first page. Not built. |
| Where is a folder's listing? | Compressed in the query's log, in parts that only workers open | In objects of its own: they would need a lifetime of their own in the collector. So for these tables the log still grows with the files. |

Those were reasoned, and only the chosen one was built.

A large folder's columns first came from 1,024 sampled footers, and a worker refused a file with another schema. But then a column that only a few new files had was
missing from `DESCRIBE`, and from any `SELECT *` that did not reach those files, and folders that had been readable were refused. So a coordinator reads every footer once,
and keeps 32 bytes of hashes for each file. That costs its first query one request a file, as it did before there was a sample.

## Figures
One run each, on four cores of a machine at a load of 110 to 160, with tables on its disk. Compare the CPU times. The table of 16 million files is metadata, but for its last day.

| | |
|---|---|
| A scan of all 16 million files is accepted, cold | 0.17 s |
| `LIMIT 10`, cold | 0.23 s |
| All manifests are read for a filter, with the decoder as it was | 2.53 µs of CPU a file |
| The same, keeping only the bounds that the scan reads, and with shortcuts for pairs and one-byte numbers (not measured apart) | 1.82 µs, and 10 s |
| 200,000 real files with deletes, while the owner and half the workers are killed twice | 25 s; 69 MiB in the last owner |
| A plain folder of 120,000 files, when only a sample of its footers was read | Accepted in 0.9 s, scanned in 10 s; 234 MiB |

A hundred scans of 82,000 files, sent at once, were all accepted from a store of 25 ms, with 1.9 s of the coordinator's CPU and a peak of 217 MiB. That took 8.7 s on those cores, which
the store and etcd shared. Only three had got as far as defining their scan's tasks, because the store held their reads, so this is not the worst case for memory.
Each had begun to list its files and then given up. A sample now tells that first, which has not been timed.

## What a large scan loses
`huge-catalog --parts plans`, on 10 million lines and 3 million orders in a bucket, one run:

| | listed | planned by workers |
|---|---|---|
| Requests of a scan; of its repetition | 539; 23 | 541; 12 |
| CPU seconds of a selective join | 0.27 | 0.18 |
| CPU seconds of a join by the clustered key | 1.32 | 1.35 |

Cache affinity is kept. Join order cannot change, since it is chosen from the table's statistics before any file is listed. A co-located join is lost, because it needs the bounds of every file. On one machine that
cost nothing measurable, and a third run, which listed its files, took 1.86 s. Over a network it is a shuffle of both tables. So a query whose large join or grouping seems clustered in a sample is lowered again, with twenty times the limit.

## Small files
10,000 small files were five tasks and 2.2 requests a file. A file now weighs at least 256 KiB when tasks are cut, and one of at most that size comes whole with its footer. A test of 162 files made 347 requests before, and now requires fewer than 243.
The contents were first kept in a cache of their own for five seconds. That was memory outside every budget, so they now last only as long as the open file.

## What is still weak
- A missing manifest is `SNAPSHOT_GONE` on a worker, which cannot ask the catalog whether the snapshot is still current. A coordinator says `CORRUPT_FILE` if it is.
- In a table without partitions, every task reads all manifests of deletes for each 65,536 entries, and every run repeats the list of equality deletes.
- A folder without subfolders is listed page by page.
