# More than eight `count(DISTINCT)` in one grouping can run out of memory if the planner underestimates their values
Kind: promise. State: fixed.

**Found by** the fixer of [its sibling](exec-underestimated-distinct-counts.md).

**Showed.** Over millions of unnested rows.

**Cause.** A `DISTINCT` aggregate's own set cannot spill, and so many are split off only if they are estimated to be large.

**Fix.** Each row becomes a row for each of its values, so that all counts of one type share three groupings, which spill (`sql/optimize/stacked_distinct.rs`).
A column also keeps its estimate through an `UNNEST`, where a grouping by a few values was taken for one of many groups.
Before that we had given each count groupings of its own, and a wide pivot of few rows became a hundred times slower, or was refused.

**Cost.** Such a grouping builds an array for each row. A pivot of 400 counts over 1,200 rows took as long as without that: 3.7 s against 4.5, in single runs of an unoptimized build on a busy machine.

**Test.** `tests/test_memory.py::test_nine_distinct_counts_spill_though_their_rows_were_underestimated`, `tests/test_large_distinct.py::test_many_counts_in_doubt_share_their_groupings`
