# A `CUBE` of many columns fails for memory instead of spilling
Kind: promise. State: open.

**Showed.** A `CUBE` of eight columns over 200,000 rows fails with `MEMORY_LIMIT_EXCEEDED` on a worker of 512 MiB. A `CUBE` of four
completes, and so does a plain grouping with more groups. A `ROLLUP` beside `count(DISTINCT)` over 4 million rows failed once too: its total
is one group, which does not spill.

**Cause.** `exec/aggregate/sets.rs` `Sets::add` makes the rows of all sets from one drain of the finest table before it hands any on. No
pool sees them, and they are up to 256 times that table.

**Fix.** Not tried yet. Hand them on set by set.

**Test.** `tests/known_issues/test_exec.py::test_a_cube_of_eight_columns_spills`
