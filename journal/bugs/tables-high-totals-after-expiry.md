# A valid Iceberg table fails with `CORRUPT_FILE` if Spark left its file totals too high, PyIceberg appended, and Spark's snapshots expired
Kind: promise. State: open.

**Showed.** Spark deletes [a file that was listed twice](tables/tables-totals-that-are-too-high.md), PyIceberg appends, and Spark's last snapshot expires. Reads and `INSERT`s are
refused, though the table is valid, until Spark or Trino commits. So too if [DuckDB](tables/tables-duckdbs-long-lists.md) replaces a deletion vector in a commit that leaves exactly 2,048 manifests.

**Cause.** The list has fewer files than its totals, and [no ancestor is left to show](tables/tables-whole-list-taken-for-cut.md) that the totals are wrong.

**Fix.** None is possible. Cut the last manifest from the list of a table whose totals are right, and let PyIceberg append: the totals, the list and the want of ancestors are the same, and rows are lost.
A reader that accepts the one accepts the other. An `INSERT` by Holdfast before the expiry mends the totals for good. Holdfast's own `expire_snapshots` keeps the
snapshots that are needed as proof, so only another engine's expiry leads here.

**Workaround.** Commit to the table once with Spark or Trino.

**Test.** `tests/known_issues/test_tables.py::test_a_table_whose_total_is_too_high_is_read_after_javas_snapshot_has_expired`
