# A chain of `UNION`s over three types had other values than in Trino
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `16777217 UNION 16777216 UNION REAL '1' UNION 1e0` had three rows for two.

**Cause.** Each operand was converted straight to the last type.

**Fix.** It goes through each earlier common type that may round it, within one projection. The first fix had a projection for each, and a tester found that 105 wide operands were then too complex.

**Test.** `tests/sql/set_operations.sql`, `tests/test_planning_limits.py::test_a_wide_union_whose_types_settle_one_by_one_is_answered`
