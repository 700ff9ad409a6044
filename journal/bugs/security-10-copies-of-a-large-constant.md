# A large constant in a condition above many branches ends a coordinator, and its successors
Kind: crash. State: open.

**Showed.** A condition with a constant of 8 MiB, above a `UNION ALL` of 300 branches, ended the coordinator before it answered. With 1 MiB
the query is accepted, since its record compresses well. Four of those ended six coordinators in turn.

**Cause.** The copies share one buffer in the logical plan, so the budget sees nothing. `planner/lib.rs` `plan` then encodes each by itself,
outside any budget. Nothing bounds an encoded plan.

**Fix.** Not tried yet. One budget and one deadline for the whole of a submission, in `coordinator/being_planned.rs`. Planning in a child
process, with limits on its memory and time, would close this and all its kind. Limit the decoded size of a record before it is written, and
fail a query that has outlived several owners.

**Test.** `tests/known_issues/test_security.py::test_copies_of_a_large_constant_count_against_the_budget_of_planning`
