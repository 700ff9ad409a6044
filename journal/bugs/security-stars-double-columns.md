# 330 bytes of `SELECT *, *` kept a planning thread for many minutes
Kind: hang. State: fixed.

**Found by** an attacker.

**Showed.** Two users could so keep everybody's statements from being accepted.

**Cause.** Only columns that were written out had a limit, and DataFusion compares each with each other in a loop that nothing interrupts.

**Fix.** A `SELECT` has at most 16,384 columns, with all that its stars stand for.

**Test.** `tests/test_planning_limits.py::test_stars_that_double_the_columns_are_refused_and_leave_nothing_running`
