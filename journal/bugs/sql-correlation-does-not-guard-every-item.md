# A subquery's select list can fail for a row that its correlation drops, unless that is a plain equality with one column
Kind: promise. State: open.

**Found by** the fixer of [a regression](sql-risky-item-costs-a-key.md).

**Showed.** `(SELECT max(10 / k) FROM b WHERE k = 3 - a.id)` fails for a `k` of 0 that no `a` asks for. So can one on two outer columns, and one with `k = a.id`, if the outer rows come from a join, from another correlated subquery, or from
something that may fail itself. `try` avoids it.

**Cause.** The correlated conditions are lifted into a join, and the select list stays beneath it.

**Fix.** We [joined every such subquery to the outer values first](sql-16-guarded-expression-fails.md), and undid that for these, since it tried every pair or failed for dropped outer rows.
To try: take the outer values after conditions and keys have found their places.

**Test.** `tests/known_issues/test_sql.py::test_any_correlation_guards_the_select_list`
