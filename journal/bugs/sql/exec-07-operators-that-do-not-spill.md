# Some windows, and `ASOF` joins, fail for memory where their neighbours spill
Kind: promise. State: fixed. Also: known-07

**Found by** an outside check of `6e38e5b`.

**Showed.** On a worker of 256 MiB, over 280 MB of rows, `lag(s)` and a window that is ordered by a `double` complete. These fail with
`MEMORY_LIMIT_EXCEEDED`: a key that is a `real`, an array or a row; `lag` or `lead` whose offset or default is a column, or with `IGNORE
NULLS`; `ntile` of a computed number; a running `count(DISTINCT)`; at times `lag(x, 50000)`; and any `ASOF` join.

**Cause.** `exec/window/mod.rs` (`Window::of`, `stand_in`) and `function.rs` left these calls to DataFusion's operators, which hold a whole
partition and tell no pool. Its `ASOF` join holds the whole right side.

**Fix.** Our operator takes every window, also beside a recursion. Any shift and any `ntile` can be [paged](../../paged-frames.md). `DISTINCT` over a frame that
reaches an end of its partition is a plain aggregate of the rows that a sort has marked (`exec/window/distinct.rs`). An `ASOF` join takes its sorted right
side a batch at a time (`exec/asof_join.rs`), though still in one task. What is one frame's own state must fit, as a group's must: the values of a
`median`, or the distinct values of a frame that has two moving ends, computed offsets or an `EXCLUDE`.

**Cost.** Such a `DISTINCT` sorts the rows once more for each call, and once to put them back.

**Test.** `tests/test_memory.py::test_every_window_and_join_spills`; `crates/local/tests/distributed/windows.rs::distinct_values`;
`crates/local/tests/distributed/spilling.rs::an_asof_join_takes_its_right_side_piece_by_piece`
