# A correlated subquery's select list, or a condition beneath its aggregate, can raise an error for a row that matches no outer row
Kind: promise. State: open.

**Found by** the fixer of [a regression](sql-risky-item-costs-a-key.md).

**Showed.** `(SELECT max(10 / k) FROM b WHERE k = 3 - a.id)` fails for a `k` of 0 that no `a` asks for. So can one on two outer columns, and one with `k = a.id`, if the outer rows come from a join, from another correlated subquery, or from
something that may fail itself.

**Cause.** The correlated conditions are lifted into a join, and the select list stays beneath it.

**Fix.** We [joined every such subquery to the outer values first](sql-16-guarded-expression-fails.md), and undid that for these, since it tried every pair or failed for dropped outer rows.
To try: take the outer values after conditions and keys have found their places.

**Workaround.** Wrap the expression in `try`.

**Test.** `tests/known_issues/test_sql.py::test_any_correlation_guards_the_select_list`
