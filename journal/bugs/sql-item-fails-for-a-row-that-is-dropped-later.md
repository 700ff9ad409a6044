# A select list can raise an error for a row that `QUALIFY`, a large `LIMIT` or an aggregate's `FILTER` then drops
Kind: promise. State: open.

**Found by** an independent test of plain use.

**Showed.** `SELECT max(r) FILTER (WHERE k <> 0) FROM (SELECT k, 10 / k r FROM t)` gives `DIVISION_BY_ZERO`, and Trino answers. So does an item beneath `QUALIFY` or a sorted `LIMIT` of over 100,000 rows,
and one of a `WITH` query with a window that is named twice, for a row that both readers drop.

**Cause.** An item is computed where it is written, and only conditions move beneath it.

**Fix.** In part: [a top N](sql-top-n-fails-for-a-dropped-row.md) computes it last. The other shapes were not tried.

**Workaround.** Wrap the expression in `try`.

**Test.** `tests/known_issues/test_sql.py::test_an_aggregates_filter_guards_the_select_list_beneath_it`
