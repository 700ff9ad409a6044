# A column that nothing reads failed a correlated aggregate
Kind: promise. State: fixed.

**Found by** an independent test of [the fix for scalar subqueries](sql-scalar-subquery-fails-for-another-key.md), which had brought it.

**Showed.** `(SELECT max(k) FROM (SELECT k, 10 / k AS ratio FROM b WHERE g = id AND b.day = a.day))` gave `DIVISION_BY_ZERO`.

**Cause.** The failures of all columns were carried to the aggregate, before the unused ones were pruned.

**Fix.** Only those of the columns that it reads are.

**Test.** `tests/sql/guards.sql`
