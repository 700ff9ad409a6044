# A division by a constant, or a cast of an infinite date, can fail for a row that a join drops
Kind: promise. State: open.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `w / 0.5` overflows in the scan, for a row that matches nothing.

**Cause.** Such failures are declared `Rare`, and only `Possible` ones are kept above a join.

**Fix.** Not tried yet. Declare as `Possible` those that depend on the row.

**Workaround.** Wrap the condition in `try`.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_division_by_a_constant_fails_for_no_row_that_a_join_drops`.
