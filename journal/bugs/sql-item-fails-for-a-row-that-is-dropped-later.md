# An item of a `WITH` query that is computed once can raise an error for a row that all its readers drop
Kind: promise. State: open.

**Found by** an independent test of plain use.

**Showed.** `WITH t AS (SELECT 10 / k r, rank() OVER (ORDER BY k) n FROM u)`, named twice and each time with `WHERE n > 2`, gives `DIVISION_BY_ZERO` if the least `k` is 0.
 The same item written in place, in a subquery or in a `WITH` query that is copied [no longer fails](sql-top-n-fails-for-a-dropped-row.md).

**Cause.** Such a query is planned by itself, and its columns' types are fixed before its readers are planned. So it cannot hand them a failure as a value.

**Fix.** Not built. The shared rows would have to hold the outcome of each risky item that no reader needs for every row.

**Workaround.** Wrap the expression in `try`, or compute it in the readers.

**Test.** `tests/known_issues/test_sql.py::test_a_shared_select_list_fails_for_no_row_that_its_readers_drop`
