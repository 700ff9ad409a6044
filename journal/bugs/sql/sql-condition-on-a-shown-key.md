# A condition on a key of floats or maps did not keep an aggregate from failing for a group that it drops
Kind: promise. State: fixed.

**Found by** the fixer of [the bug whose fix caused it](sql-group-shows-its-key.md).

**Showed.** `SELECT sum(6 / k) ... GROUP BY f HAVING abs(f) > 0` gave `DIVISION_BY_ZERO`, and Trino answers. So did a key of times in several zones, and any key that all grouping sets have.

**Cause.** Such a group shows a value that an aggregate picks, so a condition on it looked like one on a result.

**Fix.** The condition is applied to each row's own value, before the grouping (`optimize/key_conditions.rs`). As in Trino, one with a subquery is not.

A tester of this fix found that the moved condition was taken for one on the keys of a grouping further down, and so met the rows of a sum. It now holds only the plain value.

**Cost.** A condition that tells equal keys apart, as `1 / f > 0` does the two zeros, keeps only those rows of a group that pass it. Trino does the same.

**Test.** `tests/sql/guards.sql`
