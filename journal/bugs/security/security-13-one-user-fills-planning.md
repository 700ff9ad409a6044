# One user's statements take all places for planning
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A user sent 40 statements that each plan for 30 s, to a coordinator with two threads, and hung up. Another user's `SELECT 1` was
not accepted in 75 s. The queue holds over an hour of them.

**Cause.** `coordinator/planning.rs` `Planning::run` serves in the order of arrival, and knows no users. `sql/threads.rs` has another such
pool.

**Fix.** Users take turns, and one gets at most three quarters of a class's threads and of its queue. Work that cannot be stopped keeps its
user's place. The second pool is gone: SQL is planned on the thread that the submission has.

**Cost.** A coordinator with one user plans 12 of a class's statements at once, for 16.

**Test.** `tests/test_planning_limits.py::test_a_statement_is_not_planned_after_all_those_of_another_user`
