# A subquery's item can raise an error for a row that is dropped only after a join, a union or a shared `WITH` query
Kind: promise. State: open.

**Found by** an independent test of plain use.

**Showed.** `SELECT r FROM (SELECT k, 10 / k r FROM t) JOIN u USING (k) ORDER BY k DESC LIMIT 1` gives `DIVISION_BY_ZERO` if both tables have a `k` of 0. So does the same over a `UNION ALL`,
and an item of a `WITH` query that is computed once, for a row that all its readers drop. So does an item beneath `QUALIFY` that an outer `WHERE` tests, since both conditions become one filter.
So can a `CASE` that gives an array, a map or a row of times in several zones. With none of those between the item and the `LIMIT`, it [no longer fails](sql/sql-top-n-fails-for-a-dropped-row.md).

**Cause.** `optimize/risky_items.rs` carries a failure as a value only through operators with one input.

**Fix.** Not built, though nothing rules it out. A join could pass the failure on, at 16 bytes for each row that it shuffles. A union needs it from every branch. A shared query's types are fixed before its readers are planned.

**Workaround.** Wrap the expression in `try`, or compute it in the outer query.

**Test.** `tests/known_issues/test_sql.py::test_an_item_fails_for_no_row_that_is_dropped_beyond_a_join_a_union_or_a_shared_query`
