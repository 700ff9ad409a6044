# More than eight `count(DISTINCT)` in one grouping can run out of memory if the planner underestimates their values
Kind: promise. State: open.

**Found by** the fixer of [its sibling](exec-underestimated-distinct-counts.md).

**Showed.** Over millions of unnested rows.

**Cause.** A `DISTINCT` aggregate's own set cannot spill, and so many are split off only if they are estimated to be large.

**Fix.** We split them all, and a wide pivot of few rows became a hundred times slower, or was refused. To try: let the sets spill.

**Workaround.** Use at most eight in one grouping.

**Test.** `tests/known_issues/test_sql.py::test_nine_distinct_counts_spill_though_their_rows_were_underestimated`
