# A `CUBE` of many columns failed for memory instead of spilling
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A `CUBE` of eight columns over 200,000 rows failed with `MEMORY_LIMIT_EXCEEDED` on a worker of 512 MiB. A `CUBE` of four
completed, and so did a plain grouping with more groups.

**Cause.** `exec/aggregate/sets.rs` made the rows of all sets from one drain of the finest table before it handed any on, and no pool saw
them. Each set's table also had a reservation of its own, and a task's pool grants any one of those an eighth of its share.

**Fix.** Groups go down the cascade depth first, and are handed on as they come out. The tables of all sets ask for memory as one. A
`ROLLUP` beside `count(DISTINCT)` over 4 million rows, which failed once, is another matter: its total is one group, which has to fit.

**Cost.** Sets that do not fit together merge fewer groups before the final grouping.

**Test.** `tests/test_memory.py::test_a_cube_of_eight_columns_spills`
