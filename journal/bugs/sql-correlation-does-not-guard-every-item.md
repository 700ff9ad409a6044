# The select list of a correlated `IN` or `LATERAL` subquery can raise an error for a row that matches no outer row
Kind: promise. State: open.

**Found by** the fixer of [a regression](sql/sql-risky-item-costs-a-key.md).

**Showed.** `5 IN (SELECT 10 / k FROM b WHERE k = 3 - a.id)` fails for a `k` of 0 that no `a` asks for. So can one on two outer columns, and one with `k = a.id`, if the outer rows come from a join, from another correlated subquery, or from
something that may fail itself. So can a scalar subquery, for a sum that overflows, or for what fails beneath a join or a grouping of its own.

**Cause.** The correlated conditions are lifted into a join, and the select list stays beneath it.

**Fix.** In part: [a scalar subquery carries its failures through the join](sql/sql-scalar-subquery-fails-for-another-key.md). The item of an `IN` is the join's key, so a row that has failed matches nothing, and its error would be lost.
We also [joined every such subquery to the outer values first](sql/sql-16-guarded-expression-fails.md), and undid that, since it tried every pair or failed for dropped outer rows.

**Workaround.** Wrap the expression in `try`.

**Test.** `tests/known_issues/test_sql.py::test_any_correlation_guards_the_select_list`
