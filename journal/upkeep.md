# Compaction, expiry, orphan files and rollback

A table that is written often only grew, deleted rows stayed in the storage, and no other engine may tidy a warehouse. This entry has the decisions behind [`ALTER TABLE ... EXECUTE`](../docs/upkeep.md).
Only the chosen options were built, and the others were judged on paper. Figures are from a busy 32-core machine, so trust the CPU times.

## A compaction chooses its files before it runs
| option | verdict |
|---|---|
| An `UPDATE` that sets nothing | No new code at the commit. But it shuffles every row by its old file, a file whose rows are all deleted gives no row and so would stay, and equality deletes would conflict. |
| Repeat the choice at the commit | A small intent. But a successor of another version may prune otherwise, and would remove a file that nobody has copied. |
| **The intent names each file** | Chosen. A file takes about five bytes: its number in its manifest. The coordinator must list them, so millions of files need a `WHERE`. |

The commit also compares the rows written with those that the manifests promise, and counts the entries that it removes.

## It has no shuffle
Other writes shuffle, to learn their size and to bring each partition together. A compaction knows both from the manifests, so each task reads and writes one new file's worth.
Only a change of partitioning takes the shuffle. A partition is cut for idle slots only down to a quarter of the target size. That is 128 MB, above the threshold of 100 MB, so the next run leaves the files alone.
The price is that a table of under 256 MB is rewritten on one core, and that a lost task is not made again in pieces.

`python -m bench merge --scale 1 --workers 4` compacts SF1's `lineitem` after a `MERGE` of 1%, taking turns with Trino 476. These are the median and the range of three runs.

| | `optimize`, s | CPU s | files left | `MERGE` and `optimize`, over our median |
|---|---|---|---|---|
| Holdfast | 3.7 (3.6 to 4.4) | 3.9 | 1 | 1.00 (0.97 to 1.28) |
| Trino | 8.1 (5.9 to 13.2) | 29.4 | 3 | 2.48 (2.11 to 4.72) |

That table has 150 MB, so we used one core of eight. SF10 would fill them all, and was not timed.

## Beside a stream of upserts
The new files get the sequence number that was read, so later equality deletes apply to them, and are no conflict. Position deletes in a file that is being rewritten do conflict, as in Trino and Spark.
That includes our own `MERGE`. Two cures were left out:

- *Moving those deletes to the new files.* It needs each row's old and new position, which after a sort is as large as a column, and a commit that reads and writes delete files.
- *Committing only the partitions without a conflict.* A statement that says `complete` would then have left deleted rows in the storage, and erasure relies on it. `WHERE` does the same openly.

## What running queries have pinned
Trino refuses a threshold under seven days. That protects less than it seems to: a snapshot of last month may have been current a second ago, and is expired under its readers.
A key in the ledger for each pin would cost every query a write. So an acceptance only carries its snapshots' ids, eight bytes each, and expiry reads the live queries.

A query pins before it is accepted. A memory of recent pins would cover that, but would also spare the snapshots of queries that have ended. Instead expiry waits until each coordinator has finished the submissions
that it has under way. It looks twice: before the commit, and before it deletes.

## Rollback and expiry through REST
A write that gives up shuts out its late requests by moving `main`. A rollback that moved `main` back would let them in again. So through REST it adds an empty child of its target, and an expiry adds an empty snapshot too.
A warehouse has receipts in its log, and adds nothing.

## What went wrong
- The removal of orphans loads every table of a REST catalog, to find those whose `write.data.path` lies in ours. One table whose metadata was gone made it wait until the stall limit. Such a table is now passed over, and the statement gives up after a minute.
- The first purge took a snapshot that the table lacks for expired. A stale copy of the table lacks new snapshots too, so it now needs the expiry's receipt there.
- A live write's files were spared by its age. The ledger's clock stands still while a cluster is down, so they are now spared by their folder too.

## What an independent test found
Histories of changes from several writers, Spark and Trino among them, equalled a serial order under kills, pauses, lost answers and failing deletes. These came from reading, and each was then reproduced.

- **A gap in the history made Trino delete live files.** Expiry spared a pinned snapshot and removed its successors. Trino 476's next expiry took it for one that was rolled back, and deleted the files that it had added, since their manifest had been merged away.
  A spared snapshot now keeps its descendants. The price is that nothing after the oldest running query's snapshot is expired. A write's tag could leave the same gap, and gets the same rule for a day.
- **A rollback through REST could restore a snapshot that another engine had just expired.** An expiry does not move `main`, and a server does not check a new snapshot's parent. The request now tags its target first, which the server refuses if that is gone.
- **A rollback could bring NULLs into a `NOT NULL` column,** after a `CREATE OR REPLACE`. `IS NULL` then found nothing, and a `DELETE ... IS NOT NULL` removed every row. It is now refused.
