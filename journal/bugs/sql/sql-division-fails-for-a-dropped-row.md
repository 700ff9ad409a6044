# A division by a constant, or a cast of an infinite date, can fail for a row that a join drops
Kind: promise. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `w / 0.5` overflows in the scan, for a row that matches nothing.

**Cause.** Such failures are declared `Rare`, and only `Possible` ones are kept above a join.

**Fix.** A quotient or a remainder that may overflow, and a cast of a date or a timestamp that may, are `Possible` if they read a column.

**Test.** `tests/test_subqueries.py::test_an_extreme_value_fails_no_query_whose_join_drops_it`
