# One user's statements take all places for planning
Kind: hang. State: open.

**Showed.** A user sent 40 statements that each plan for 30 s, to a coordinator with two threads, and hung up. Another user's `SELECT 1` was
not accepted in 75 s. The queue holds over an hour of them.

**Cause.** `coordinator/planning.rs` `Planning::run` serves in the order of arrival, and knows no users. `sql/threads.rs` has another such
pool.

**Fix.** Not tried yet. The rule of `sharing/queue.rs` for planning too, with a few places for each user.

**Test.** `tests/known_issues/test_security.py::test_a_statement_is_not_planned_after_all_those_of_another_user`
