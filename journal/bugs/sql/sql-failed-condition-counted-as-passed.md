# A correlated aggregate counted a row on which its condition failed, if that condition is never NULL
Kind: wrong. State: fixed.

**Found by** an independent test of [the fix that caused it](sql-scalar-subquery-fails-for-another-key.md). No release had it.

**Showed.** With `CAST(s AS integer) IS NULL` beneath `count(*)`, a row with `n/a` was counted, and no error came.

**Cause.** The row's failure was sought by computing `condition IS NULL`, which the simplifier folded to false.

**Fix.** The condition itself is computed.

**Test.** `tests/sql/guards.sql`
