# After Trino's `migrate` or `add_files`, a column whose name in the files has a capital was NULL
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** A Hive table over files with `userName` and `Amount`, made an Iceberg table by Trino. Trino still read both columns. Here they were NULL, as in Spark.

**Cause.** The name mapping has the metastore's names, in lower case. Trino compares them in any capitals, and we did so exactly.

**Fix.** If a file without ids has no field of a mapped name, one that differs only in capitals is taken, and two such are refused. Fields that the mapping itself tells apart
only by capitals are still matched exactly.

**Test.** `tests/test_iceberg.py::test_a_mapped_name_is_found_in_other_capitals_unless_they_tell_two_apart`
