# A grouping above a window failed for memory under a small `--spill-bytes`, on an idle worker
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With `--spill-bytes 1MiB`, a grouping of 30,000 rows with `DISTINCT` aggregates failed for good for 2 MB. Without the window
beneath it, it completes.

**Cause.** `exec/aggregate/mod.rs` `is_ours` left a grouping to DataFusion when its input was sorted by one of its keys. That operator
fails if it is refused the groups of one batch, and `worker/memory/pool.rs` never lets an operator that can spill borrow.

**Fix.** `exec/assemble.rs` hides the input's order from the aggregate, as it already hid a constant key.

**Cost.** A grouping of sorted rows holds its groups, or spills them, where it used to hand them on one by one.

**Test.** `tests/test_memory.py::test_a_grouping_above_a_window_spills`
