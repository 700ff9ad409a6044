# A chain of `UNION`s over three types had other values than in Trino
Kind: wrong. State: fixed.

**Found by** a tester of SQL.

**Showed.** `16777217 UNION 16777216 UNION REAL '1' UNION 1e0` had three rows for two.

**Cause.** Each operand was converted straight to the last type.

**Fix.** It goes through each earlier common type that is held differently.

**Test.** `tests/sql/set_operations.sql`
