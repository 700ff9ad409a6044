# A partitioned or external Hive table in a bucket gives a part of its rows while another engine moves its folder
Kind: wrong. State: open.

**Found by** an independent review of the known limits.

**Showed.** Half-way through a rename, a table of 4 rows counted 2.

**Cause.** A bucket is moved file by file, and the metastore learns of it last. Such a table's only snapshot is its listing.

**Fix.** In part. A managed table without partitions gives `SNAPSHOT_GONE` if it has fewer files than the metastore's `numFiles`, and no object newer than that count.
We tried to use the counts of partitions too, with Spark on a Hive 2.3 metastore:

| after | files | `numFiles` of a table | of a partition |
|---|---:|---:|---:|
| `CREATE TABLE AS` | 4 | 4 | 4 |
| `INSERT OVERWRITE` | 1 | 1 | 4 |
| `TRUNCATE` | 0 | 0 | 4 |

A partition of Hive's format even stays marked as accurate, so the same rule would refuse sound tables for good. A second listing sees nothing while the move is between two deletions.

The last idea was to refuse a managed partition that has a count but no folder. We tried it against Spark 4.0 on its embedded metastore, in Spark's format and in Hive's.
After `INSERT OVERWRITE t PARTITION (p = 1)` of no rows, the folder is gone, and the partition keeps `numFiles=2` and its old `transient_lastDdlTime`. Its right answer is no rows.
That is exactly what a reader sees of a partition that has been moved, whose right answer is its rows. So no rule can serve both, and this one would refuse a sound table for good.
A rule for a partition that has some files, but fewer than its count and none newer than it, fails too. With Spark 4.0, `INSERT OVERWRITE` of a partition of four files with one left `numFiles=4` and the old `totalSize`.
`transient_lastDdlTime` then passed the file's time: at once with Hive's writer, and after `ANALYZE` with Spark's. So a sound partition looks just like one that has lost three files to a move.
Nor does it help to look for the copies. A backup of the folder and then that overwrite of no rows leave the same objects as a move that is half done.
The files of an external table change without a word to the metastore, so there any listing may be the right one.

**Workaround.** Publish by `ALTER TABLE ... SET LOCATION` of a finished folder, or use Iceberg.

**Test.** `tests/known_issues/test_rows.py::test_a_partitioned_table_that_is_half_way_through_a_move_gives_no_part_of_its_rows`
