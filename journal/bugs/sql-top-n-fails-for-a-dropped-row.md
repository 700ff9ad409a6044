# The select list of a top N failed for a row that its `LIMIT` drops
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** `SELECT revenue / orders FROM shops ORDER BY orders DESC LIMIT 10` gave `DIVISION_BY_ZERO` if any shop had no orders. Trino answers.

**Cause.** The whole list was computed before the sort.

**Fix.** An item that may fail, and that no key reads, is computed after the `LIMIT`. That is in one task, so it is done only for up to 100,000 rows. [Other shapes remain](sql-item-fails-for-a-row-that-is-dropped-later.md).

**Cost.** The sort carries the item's columns in place of its value.

**Test.** `tests/sql/guards.sql`
