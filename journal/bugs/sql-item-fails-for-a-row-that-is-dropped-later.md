# A select list can raise an error for a row that a sorted `LIMIT`, `QUALIFY` or an aggregate's `FILTER` then drops
Kind: promise. State: open.

**Found by** an independent test of plain use.

**Showed.** `SELECT revenue / orders FROM shops ORDER BY orders DESC LIMIT 10` gives `DIVISION_BY_ZERO` if any shop has no orders, and Trino answers.
So does `SELECT max(r) FILTER (WHERE k <> 0) FROM (SELECT k, 10 / k r FROM t)`, an item beneath `QUALIFY`,
and one of a `WITH` query with a window that is named twice, for a row that both readers drop.

**Cause.** An item is computed where it is written, and only conditions move beneath it.

**Fix.** Tried and undone. We computed an item that may fail, and that no key reads, after a `LIMIT` of up to 100,000 rows. That gave the right answers, but the sort then carried
the item's inputs, and an independent test showed that wide ones made it worse than before. A fix must weigh their width, or carry the failure as a value. The other shapes were not tried.

**Workaround.** Wrap the expression in `try`, or sort and cut in a subquery.

**Test.** `tests/known_issues/test_sql.py::test_a_select_list_fails_for_no_row_that_is_dropped_later`
