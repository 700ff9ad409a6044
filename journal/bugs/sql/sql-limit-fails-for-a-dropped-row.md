# A cast to `timestamp(9)` of a date after 2261 failed the query, though a join drops its row
Kind: promise. State: fixed.

**Found by** the test of [a hole](../security/security-view-fails-on-hidden-row.md) with the same cause.

**Showed.** `TRY_CAST(day AS timestamp(9)) IS NOT NULL` gave `NOT_SUPPORTED` for 9999-12-31 in a row that has no partner.

**Cause.** A limit of ours is not caught by `try`, nor was it by [the early check](../../risky-conditions.md) of a condition.

**Fix.** A call that makes nanoseconds is risky, also beneath `try`. The early check passes a row that meets a limit.

**Cost.** Such a condition is checked twice.

**Test.** `tests/sql/guards.sql`, `tests/test_subqueries.py::test_a_limit_of_ours_fails_no_row_that_a_join_drops`
