# A masked view with `SELECT *` in a union was refused though no column had moved under its rule
Kind: promise. State: fixed.

**Found by** an independent test of access rules.

**Showed.** `PERMISSION_DENIED` once an unread column was dropped, though each star stood over a CTE that lists its columns. With a star over the table itself, it was refused from the start if the table had ever lost a column. `8a86cb85` let them read.

**Cause.** Any star counted for all tables beneath the view. And moves were inferred from the schemas that a table had before it was first seen.

**Fix.** A star counts only if it reaches a table. A table that has only lost columns before it is first seen has no moves. To forget all earlier moves was tried, and showed a masked column. So one that has also gained a column is still [a false alarm](security-false-alarms-of-rebuilds.md).

**Test.** `tests/test_reach_of_rules.py::test_a_star_over_named_columns_does_not_go_by_the_tables_positions`, and the two tests after it
