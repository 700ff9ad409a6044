# A cast to `timestamp(9)` of a date after 2261 fails the query, though a join drops its row
Kind: promise. State: open.

**Found by** the test of [a hole](security-view-fails-on-hidden-row.md) with the same cause.

**Showed.** `TRY_CAST(day AS timestamp(9)) IS NOT NULL` gives `NOT_SUPPORTED` for 9999-12-31 in a row that has no partner.

**Cause.** A limit of ours is caught neither by `try` nor by [the early check](../risky-conditions.md) of a condition.

**Fix.** To try: count such a cast as risky, and let the early check pass a row that meets a limit.

**Test.** `tests/known_issues/test_sql.py::test_a_limit_of_ours_fails_no_row_that_a_join_drops`
