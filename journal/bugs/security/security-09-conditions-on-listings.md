# A condition on `information_schema` can end a coordinator, or keep its planning threads for ever
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 1 KB of SQL with `lpad` asked for 15 GB, and the coordinator died. 250 bytes with nested `reduce` take 10^12 steps; a few of
those, and no query is accepted any more, while `/v1/health` says that all is well.

**Cause.** `sql/metadata/listing.rs` `Narrowed::wanted` evaluates any condition, in a scope that has no budget and no deadline.

**Fix.** The conditions are evaluated within the statement's 512 MiB (`sql/limits/memory.rs`), and one that needs more rules nothing out.
All of a submission is under one deadline (`coordinator/being_planned.rs`), which also covers conditions on partitions and `VALUES`.

**Test.** `tests/test_planning_limits.py::test_a_condition_on_a_listing_has_a_limit_on_memory`,
`tests/test_planning_limits.py::test_a_condition_on_a_listing_has_a_limit_on_time`
