# An aggregate of a correlated subquery failed the query though nothing read it
Kind: promise. State: fixed.

**Found by** an independent test of [the fix that caused it](sql-scalar-subquery-fails-for-another-key.md). No release had it.

**Showed.** `SELECT n FROM a, LATERAL (SELECT count(*) n, sum(CAST(s AS integer)) total FROM b WHERE g = a.id AND b.day = a.day)` gave `INVALID_VALUE`.

**Cause.** One column carried the failures of all aggregates through the join, and every aggregate raised it.

**Fix.** Each aggregate carries only the failures of the conditions and of the values that it reads. So they are pruned with it.
An item beneath it that nothing reads is left out at once: its cast was otherwise shared with a guarded one, and computed for every row.

**Cost.** One more `min` for each aggregate that may fail.

**Test.** `tests/sql/guards.sql`
