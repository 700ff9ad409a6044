# One statement of long chains in brackets ends a coordinator
Kind: crash. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `VALUES 1 INTERSECT VALUES 1 ...`, 990 to a bracket in 83 brackets, overflows the stack. It needs no rights. With chains of
table functions the stack just holds, but 32 of those at once end a machine of 2 GiB, since no budget counts stacks.

**Cause.** The parser bounds a chain within one bracket, and chains in brackets multiply. `sql/syntax/limits.rs` `Measure` counts neither
`VALUES`, `UNNEST` and table functions, nor the depth of the tree.

**Fix.** The depth of joins and set operations is counted through brackets, on the way down. `VALUES`, `UNNEST` and table functions count as
tables.

**Cost.** A statement with over 1,000 of those and `SELECT`s together is refused.

**Test.** `tests/test_planning_limits.py::test_chains_of_set_operations_in_brackets_overflow_no_stack`
