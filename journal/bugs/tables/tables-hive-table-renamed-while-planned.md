# A Hive table that was swapped by `RENAME` as a query was planned gave no rows, or a part of them
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Spark published a table of 100 rows by two renames, as dbt does. Complete answers were 0, 40, 70 and 90.

**Cause.** A name that is gone has no partitions, and a folder that has been moved has no files.

**Fix.** After each listing the metastore is asked whether the name still means a table of the same id, time of creation and location. Glue too. A managed table whose folder is missing from a disk, though its partitions should lie in it, is being moved, and gives `SNAPSHOT_GONE`. [A rename in a bucket](../../hive-and-spark-tables.md#a-rename-in-a-bucket) and [a folder that is swapped behind the metastore's back](tables-hive-folder-swapped.md) have entries of their own.

**Cost.** One to three more calls to the metastore for each table of a query.

**Test.** `tests/catalogs/test_hive.py::test_a_table_that_is_renamed_as_it_is_planned_is_not_taken_for_an_empty_one`
