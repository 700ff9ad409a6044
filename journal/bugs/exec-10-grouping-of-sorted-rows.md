# A grouping above a window fails for memory under a small `--spill-bytes`, on an idle worker
Kind: promise. State: open.

**Showed.** With `--spill-bytes 1MiB`, a grouping of 30,000 rows with `DISTINCT` aggregates failed for good for 2 MB. Without the window
beneath it, it completes.

**Cause.** `exec/aggregate/mod.rs` `is_ours` leaves a grouping to DataFusion when its input is sorted by one of its keys. That operator
fails if it is refused the groups of one batch, and `worker/memory/pool.rs` never lets an operator that can spill borrow.

**Fix.** Not tried yet. Hide the input's order from the aggregate.

**Test.** `tests/known_issues/test_exec.py::test_a_grouping_above_a_window_spills`
