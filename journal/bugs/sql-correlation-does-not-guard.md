# A correlated subquery's `WHERE` can raise an error for a row that matches no outer row
Kind: promise. State: open.

**Found by** a tester of answers.

**Showed.** `EXISTS (SELECT 1 FROM vals v WHERE v.attribute = a.id AND CAST(v.value AS integer) > 5)` fails on a text of an attribute that no `a` has.
So do `IN`, a scalar subquery and `LATERAL`.

**Cause.** The correlated conditions are lifted into a join (`plan/subquery/pull_up.rs`), and the others stay beneath it.

**Fix.** We joined such a subquery to the outer values first, as [one whose select list may fail](sql-16-guarded-expression-fails.md) is, and undid that.
That join lacks the key of `IN` and does not stop at a match, so with an inequality it tried every pair
(`tests/test_subqueries.py::test_a_risky_condition_does_not_cost_a_subquery_its_key`). To try: do so only where outer columns are equated, and else lift the condition too.

**Workaround.** Use `TRY_CAST`, or a join.

**Test.** `tests/known_issues/test_sql.py::test_a_correlation_guards_the_condition_to_its_right`
