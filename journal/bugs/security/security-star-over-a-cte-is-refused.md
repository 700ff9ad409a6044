# A masked view with `SELECT *` in a union was refused though no column had moved under its rule
Kind: promise. State: fixed.

**Found by** an independent test of access rules.

**Showed.** `PERMISSION_DENIED` once an unread column was dropped, though each star stood over a CTE that lists its columns. `8a86cb85` let them read.

**Cause.** Any star counted for all tables beneath the view.

**Fix.** A star counts only if it reaches a table.

**Test.** `tests/test_reach_of_rules.py::test_a_star_over_named_columns_does_not_go_by_the_tables_positions`, and `test_a_star_that_reaches_the_table_through_ctes_goes_by_its_positions`
