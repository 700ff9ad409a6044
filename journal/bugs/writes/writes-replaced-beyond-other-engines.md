# `CREATE OR REPLACE` could leave a warehouse's table that Trino could not read, or a shared one that it could not write
Kind: loss. State: fixed.

**Showed.** In a warehouse, with a new column `d_day` after `day(d)`, or in version 1 without a partition's column. Through REST, when
another engine partitioned by a column while a replacement that drops it was running. The first two came with the fix of writes-01.

**Cause.** Only a REST server judged the names. The columns were checked only for REST, and only at planning.

**Fix.** Both checks are part of `replace::updates`, which every round of a commit calls again. Trino read, wrote and compacted 39 other
replacements of tables whose columns and partition fields Spark had renamed, dropped, added again or promoted.

**Cost.** Those refusals. An intent has a new member, `has_other_writers`, which earlier releases ignore.

**Test.** `tests/test_writes.py::test_a_table_is_not_replaced_by_one_that_other_engines_cannot_read`,
`tests/faults/test_rest_commits.py::test_a_replacement_does_not_drop_a_column_that_has_become_a_partition_meanwhile`
