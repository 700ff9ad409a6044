# A statement with 60,000 sort keys is planned for minutes, past the limit of 30 s
Kind: hang. State: open.

**Showed.** `ORDER BY value + 0, value + 1, ...` was still being planned after 160 s, though its client had left. Sixteen for each class
stop a coordinator from accepting anything.

**Cause.** `planner/lib.rs` `plan` lowers the plan in a scope without a deadline, and that takes time by the square of the keys.

**Fix.** Not tried yet. One budget and one deadline for the whole of a submission, in `coordinator/being_planned.rs`. Planning in a child
process, with limits on its memory and time, would close this and all its kind.

**Test.** `tests/known_issues/test_security.py::test_all_of_planning_has_a_deadline`
