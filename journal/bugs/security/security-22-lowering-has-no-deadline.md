# A statement with 60,000 sort keys is planned for minutes, past the limit of 30 s
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `ORDER BY value + 0, value + 1, ...` was still being planned after 160 s, though its client had left. Sixteen for each class
stop a coordinator from accepting anything.

**Cause.** `planner/lib.rs` `plan` lowers the plan in a scope without a deadline, and that takes time by the square of the keys.

**Fix.** All of a submission has 30 s of computing, after which it is answered and its scope is cancelled. The loop over keys neither checks
nor allocates, so that cannot stop it: a statement may have 4,096 keys. Another such loop in a library would keep one of its user's threads.

**Test.** `tests/test_planning_limits.py::test_a_sort_by_very_many_keys_is_answered_and_leaves_nothing_running`
