# A select list failed for a row that a sorted `LIMIT`, `QUALIFY` or an aggregate's `FILTER` drops
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** `SELECT revenue / orders FROM shops ORDER BY orders DESC LIMIT 10` gave `DIVISION_BY_ZERO` if any shop had no orders, and Trino answers.

**Cause.** An item is computed where it is written, and only conditions moved beneath it.

**Fix.** The item [carries its failure as a value](../../risky-conditions.md#items-of-a-select-list), which is raised only for a row that is kept. [Other shapes remain](../sql-item-fails-for-a-row-that-is-dropped-later.md).

**Test.** `tests/sql/guards.sql`, `tests/sql/tables/guards.sql`
