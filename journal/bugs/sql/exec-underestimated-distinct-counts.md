# Two `count(DISTINCT)` in one grouping failed for memory if the planner expected few values
Kind: promise. State: fixed.

**Found by** a tester of the fixes of SQL.

**Showed.** Over millions of unnested rows. One such count spilled, and so did two over a table of as many values.

**Cause.** A `DISTINCT` aggregate's own set cannot spill. `sql/optimize/large_distinct.rs` split the grouping only if it estimated many values, and never for floats.

**Fix.** An estimate also says how many values there would be if every guess about filters, joins and `UNNEST` were wrong. A grouping of up to a thousand
groups is split if that is a million. One of more groups spills by its keys, as before, so each group's values must fit.

A tester of this fix found that a pivot of 400 such counts over a few rows was refused. So more than eight counts [share their groupings](exec-many-underestimated-distinct-counts.md).

**Cost.** More such groupings take two groupings and a join for each distinct value, though a filter may leave them few rows. Where it leaves more than was expected,
their input is stored first: a tester found that 3 to 4 times slower.

**Test.** `tests/test_memory.py::test_distinct_counts_spill_though_their_rows_were_underestimated`, `tests/sql/aggregates.sql`,
`tests/test_large_distinct.py::test_a_wide_pivot_of_few_rows_stays_one_grouping`
