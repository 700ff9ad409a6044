# A table from which Spark had deleted a file that was listed twice failed with `CORRUPT_FILE` for good
Kind: promise. State: fixed.

**Showed.** After `add_files` twice, a merge of manifests and a `DELETE`. Spark and Trino read the table. It came with the fix of writes-21.

**Cause.** Java counts such a file once as it leaves, so every later `total-data-files` is too high, as if the list were cut short.

**Fix.** Java marks its lists, and ends a block before 64,000 bytes only at the end of the file. Such a list is whole, whatever its totals.
Our commits take their totals from the list, which mends the table. Deletes, compaction, `TRUNCATE` and `REPLACE` by Spark, in
versions 2 and 3, left true totals.

**Cost.** If PyIceberg adds to such a table, [only its ancestors](tables-whole-list-taken-for-cut.md) tell its list from one that was cut.

**Test.** `tests/test_writes.py::test_a_total_that_java_has_left_too_high_is_passed_over_and_mended`,
`crates/formats/src/iceberg/tests.rs::totals_that_are_too_high_are_passed_over_only_if_java_or_duckdb_has_ended_the_list`
