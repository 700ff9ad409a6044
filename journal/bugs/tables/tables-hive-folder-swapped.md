# A partitioned Hive table whose folder was swapped behind the metastore's back gave a part of its rows
Kind: wrong. State: fixed.

**Found by** the fixer of [its sibling](tables-hive-table-renamed-while-planned.md).

**Showed.** Of two versions with 3 and 12 rows, a complete answer counted 6. Between two `mv`s it counted 0.

**Cause.** Partitions are listed one by one, and by several scans. Each listing checked only its own folder.

**Fix.** On a disk, the folders above the partitions must be the same before and after a scan's listings, or those are made again. If they are not those of the query's earlier listings,
or the table's own is missing, the query fails with `SNAPSHOT_GONE`. [A bucket has no such thing](../../hive-and-spark-tables.md#a-rename-in-a-bucket).

**Cost.** Four `stat` calls for each such folder. An external table whose partitions lie in a folder that is missing had no rows, and is now refused, as a managed one was.

**Test.** `tests/catalogs/test_hive.py::test_partitions_are_of_one_version_of_their_tables_folder`
