# A Hive table in a bucket gives a part of its rows while another engine renames it, or swaps its folder
Kind: wrong. State: open.

**Found by** the fixer of [its sibling](tables-hive-table-renamed-while-planned.md).

**Showed.** Half-way through the rename, a table of 4 rows counts 2.

**Cause.** A bucket has no rename. The metastore copies and deletes file by file, and commits the new name last.

**Fix.** None is possible for a reader. Half-way, the table's entry and its folder are exactly those of a table from which somebody has deleted files, where the smaller answer is right.
Asking the metastore again, or listing twice, finds the same for as long as the move pauses. Its `numFiles` is a statistic, which goes stale when files are added or removed by hand.
A file that goes after it was listed does fail the query. Use Iceberg for a table that is published in this way.

**Test.** `tests/known_issues/test_tables.py::test_a_table_that_is_half_way_through_a_rename_in_a_bucket_gives_all_rows_or_an_error`
