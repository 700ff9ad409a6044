# 330 bytes of `SELECT *, *` kept a planning thread for many minutes
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** Two users could so keep everybody's statements from being accepted.

**Cause.** Only columns that were written out had a limit, and DataFusion compares each with each other in a loop that nothing interrupts.

**Fix.** A `SELECT` has at most 16,384 columns, with all that its stars stand for. A join, by which the attacker got round that, has at most 50,000.

**Test.** `tests/test_planning_limits.py::test_stars_that_double_the_columns_are_refused_and_leave_nothing_running`,
`tests/test_planning_limits.py::test_joins_do_not_add_up_more_columns_than_can_be_planned`
