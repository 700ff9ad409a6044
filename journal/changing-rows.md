# Changing rows

No row could be changed, so dbt's incremental models failed on their second run. This entry has the decisions behind `DELETE`, `UPDATE` and `MERGE`.
All figures are from a busy 32-core machine (load 60 to 80), medians of three runs after one that is not counted. Trust the CPU times.

## Delete files, or rewriting data files
Both were built. The loser, copy-on-write, is commit `e4996158`. It covers only what the comparison needed: unpartitioned tables of version 2.

`python -m bench merge --scale 1 --workers 4 --cases calm --percent P` changes that share of the rows of every file. Of ten, eight are updated, one deleted and one new.
The read is an aggregation over four columns. Each cell has position delete files / deletion vectors / copy-on-write.

| share | `MERGE`, CPU s | MB written | first read, CPU s | next read, CPU s |
|---|---|---|---|---|
| 1% | 0.3 / 0.3 / 5.3 | 1.3 / 1.4 / 152 | 0.18 / 0.17 / 0.21 | 0.11 / 0.14 / 0.13 |
| 10% | 2.1 / 1.8 / 6.5 | 11 / 12 / 150 | 0.25 / 0.17 / 0.24 | 0.16 / 0.15 / 0.12 |
| 50% | 8.6 / 8.7 / 10.4 | 55 / 58 / 137 | 0.53 / 0.23 / 0.23 | 0.16 / 0.16 / 0.08 |
| 90% | 12.2 / 12.8 / 12.3 | 97 / 101 / 122 | 0.81 / 0.30 / 0.26 | 0.18 / 0.18 / 0.12 |

At 1% a copy costs 18 times as much and no read gains. It pays after about 110 reads at 10%, after about 20 at 50%, and at once at 90%. So copying does win for files that
lose most of their rows. We kept delete files alone all the same. A file that loses all its rows, which is the common large change, already just leaves the table. What remains
is at most 0.08 s a read here, and is a compaction's work, which need not hold up a statement. A copy's untouched rows would also look new to every concurrent writer.

The first read of position deletes was dear. The scan hashed and validated the path of every row, and now does so once for each run of rows. That was not measured by itself.

## Beside Trino
A `MERGE` of 1% of SF3's `lineitem`, on four workers of two cores, taking turns on the same files: 0.61 s (0.46 to 0.97) and 0.8 CPU s, against Trino 476's 6.50 s (6.17 to 7.32)
and 35 CPU s. Our workers have the table cached by then. The uncounted first runs took 1.09 s and 23.6 s. One of 20% on eight workers took 4.2 s calm and 3.8 s under `harsh`,
which is noise: it is over before a notice runs out, and met one fault at most.

## Which file a row is in
A writer must know each file's path, size in rows and earlier deletes, and a coordinator does not hold the files of a large scan. Carrying all that in each row would take hundreds
of bytes through the join, and without bound where deletes are listed by partition. So a row carries twelve bytes: a hash of its manifest's path, and its entry's number. Writers and
the commit read only the data manifests that those name, and the manifests of deletes. The number is given when a manifest is decoded, since scans merge small manifests afterwards.

An update is one row that both deletes and adds, routed by its old file. So a task's two halves come from one attempt, and a row that is changed twice shows as a position that is
already in the bitmap, which saves the `MERGE` a shuffle. Trino 476 differs in two corners: it lets two different clauses change one row, and it fails where two source rows match
and no clause applies. Of 34 statements that were compared with it, that explains four differences. Three were a bug of ours: the last clause was the `ELSE` of each column's `CASE`,
so a deleted row computed its values, and could divide by zero.

## Validation compares states
Iceberg's library walks every snapshot since the one that was read, and believes what each says that it did. We compare the live files of the two snapshots, reading only the
manifests that they do not share. That also covers a rollback, a replacement and a gap in the history. Only compactions need the history: the comparison skips them, except for the
files that the statement deletes from.

The scans and their filters come from a copy of the plan that has had only the rules that hold for any rows. At first they came from the plan that runs, and a scan whose name had vanished
counted as unfiltered. But the copies of a `WITH` query share their scans' names, so a filtered copy hid one whose `count(*)` was taken from metadata, and the statement committed a stale count.
The filters are kept in the intent with the engine's version, and any other version does without them.
A scan that only finds rows to change ignores deletes from other files, or nearly all concurrent `DELETE`s would fail. The simulator runs the same list of checks against a model of
rows, and misses each one that is switched off (docs/internals/simulator.md).

## One Puffin file for each vector
A task's vectors first shared a file, as Spark's do. Then a later `DELETE` replaced one of three, and `expireSnapshots()` of Iceberg's Java library deleted the file with the other two.
Spark's own tables broke in the same way, so the fault is the library's. But users expire our snapshots with it, and the deletes were lost for good.
A file for each vector costs one upload for each data file, eight at a time, which version 2 pays too. That was not timed. A shared file of another engine's is still at that risk.

## Not built
- Two statements that delete different rows of one file conflict. The commit could merge their vectors.
- A `MERGE` whose partitions only its source names counts as reading all of them. Its tasks could report the bounds of the keys.
- A `DELETE` of whole files writes only metadata, but still scans its condition's columns and shuffles each position. `TRUNCATE` reads nothing.
