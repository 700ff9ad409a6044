# `x IN ((SELECT ...), NULL) OR x > ...` is refused if `x` needs a cast
Kind: promise. State: open.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `NOT_SUPPORTED`, with a dump of the plan.

**Cause.** Not traced. An `InSubquery` over a common subexpression reaches physical planning.

**Fix.** Not tried yet.

**Workaround.** Leave the `NULL` out.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_list_may_have_a_subquery_beside_null`.
