# Some windows, and `ASOF` joins, fail for memory where their neighbours spill
Kind: promise. State: open. Also: known-07

**Showed.** On a worker of 256 MiB, over 280 MB of rows, `lag(s)` and a window that is ordered by a `double` complete. These fail with
`MEMORY_LIMIT_EXCEEDED`: a key that is a `real`, an array or a row; `lag` or `lead` whose offset or default is a column, or with `IGNORE
NULLS`; `ntile` of a computed number; a running `count(DISTINCT)`; at times `lag(x, 50000)`; and any `ASOF` join.

**Cause.** `exec/window/mod.rs` (`Window::of`, `stand_in`) and `function.rs` leave these calls to DataFusion's operators, which hold a whole
partition and tell no pool. `planner/lower/operators.rs` `unknown` runs an `ASOF` join in one task, whatever its keys.

**Fix.** Not tried yet. Give the calls to the paged operator. Partition an `ASOF` join by its keys.

**Test.** `tests/known_issues/test_exec.py::test_every_window_and_join_spills`
