# Two `count(DISTINCT)` in one grouping fail for memory if the planner expects few values
Kind: promise. State: open.

**Found by** a tester of the fixes of SQL.

**Showed.** Over millions of unnested rows. One such count spills, and so do two over a table of as many values.

**Cause.** By reading, `sql/optimize/large_distinct.rs` splits the grouping only if it estimates many values, and a `DISTINCT` aggregate's own set cannot spill.

**Fix.** To try: split every grouping that has several, or let the sets spill.

**Test.** `tests/known_issues/test_sql.py::test_two_distinct_counts_spill_though_their_rows_were_underestimated`
