# A Hive table in a bucket gives a part of its rows while another engine's move of its folder stalls, or if the table is external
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

So no single listing can tell, but two can. If a managed partition has fewer files than its count, the first page of the table's folder is listed twice, 2 s apart, and the metastore is asked again (`formats/hive/moves.rs`).
A move goes in the order of the names, so it empties that page, whichever partition the query wants. Any file that has gone gives `SNAPSHOT_GONE`. Otherwise the count is remembered as stale, and costs no second wait.

**What is left** takes a move that deletes nothing for those 2 s, as when it has crashed or copies a large batch; or partitions without counts; or an external table, whose files change without a word to the metastore.
Each then has the very objects and metadata of a sound table, as shown above. Trino and Spark give the part in all cases.

**Precaution.** Do not move or overwrite files that queries read. Publish new data as a finished folder, or in Iceberg through its catalog.

**Workaround.** Publish by `ALTER TABLE ... SET LOCATION` of a finished folder, or use Iceberg.

**Test.** `tests/known_issues/test_rows.py::test_a_partitioned_table_that_is_half_way_through_a_move_gives_no_part_of_its_rows`. For what is fixed: `tests/catalogs/test_moved_tables.py`
