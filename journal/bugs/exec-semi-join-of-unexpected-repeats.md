# `IN` or `EXISTS` tries every pair of equal keys if the planner expects few repeats, and the query is one task or the key a float
Kind: hang. State: open.

**Found by** the fixer of [its sibling](exec-semi-join-tries-every-pair.md).

**Showed.** 300,000 rows `IN` a million, with a computed key of three values, gave no answer in 25 s. A join with the subquery's `DISTINCT` keys avoids it.

**Cause.** DataFusion's join runs these, and never stops at the first match. The subquery is grouped first only if its repeats are estimated.

**Fix.** To try: give such joins to our own table, except in a recursion, and give it keys of floats as their bits.

**Test.** `tests/known_issues/test_sql.py::test_a_key_that_repeats_unexpectedly_is_not_paired_with_all_its_equals`
