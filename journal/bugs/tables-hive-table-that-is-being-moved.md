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
To try: refuse a managed partition that has a count but no object at all, not even a folder's marker.

**Workaround.** Publish by `ALTER TABLE ... SET LOCATION` of a finished folder, or use Iceberg.

**Test.** `tests/known_issues/test_rows.py::test_a_partitioned_table_that_is_half_way_through_a_move_gives_no_part_of_its_rows`
