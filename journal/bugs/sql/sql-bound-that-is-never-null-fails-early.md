# A join without keys failed for a row that an earlier condition drops, if the value that it compares is never NULL
Kind: promise. State: fixed.

**Found by** a search for [the same mistake](sql-failed-condition-counted-as-passed.md) elsewhere.

**Showed.** `ON length(s) + x < 4 AND IF(CAST(s AS integer) > 5, 1, 0) < x` failed for a text that the first condition rules out.

**Cause.** Such a value is computed beneath the join, unless it fails. That was tested by `try(value IS NULL)`, which the simplifier folded to false.

**Fix.** The value itself is computed, by the function that correlated subqueries use.

**Test.** `tests/sql/guards.sql`
