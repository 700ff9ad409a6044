# A large constant in a condition above many branches ends a coordinator, and its successors
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A condition with a constant of 8 MiB, above a `UNION ALL` of 300 branches, ended the coordinator before it answered. With 1 MiB
the query is accepted, since its record compresses well. Four of those ended six coordinators in turn.

**Cause.** The copies share one buffer in the logical plan, so the budget sees nothing. `planner/lib.rs` `plan` then encodes each by itself,
outside any budget. Nothing bounds an encoded plan.

**Fix.** The constants and lambdas of the optimized plan may take 32 MiB, counting each copy. Lowering and cutting stages are within
`--planning-memory`. What all live queries together cost a successor is [security-18](security-18-texts-of-live-queries.md).

**Test.** `tests/test_planning_limits.py::test_copies_of_a_large_constant_count_against_the_budget_of_planning`
