# A subquery's condition failed for a row that its correlation drops
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** `EXISTS (SELECT 1 FROM vals v WHERE v.attribute = a.id AND CAST(v.value AS integer) > 5)` failed on a text of an attribute that no `a` has.
So did `IN`, a scalar subquery and `LATERAL`.

**Cause.** The correlated conditions were lifted into a join, and the others stayed beneath it.

**Fix.** Such a subquery is joined to the outer values first, as [one whose select list may fail](sql-16-guarded-expression-fails.md) is.

**Cost.** It reads the outer rows twice. `TRY_CAST` avoids that.

**Test.** `tests/sql/guards.sql`
