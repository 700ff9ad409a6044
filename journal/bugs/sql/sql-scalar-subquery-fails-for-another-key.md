# A correlated scalar subquery raised an error for a row that matched no outer row
Kind: promise. State: fixed.

**Found by** the fixer of [a regression](sql-risky-item-costs-a-key.md).

**Showed.** `(SELECT max(10 / k) FROM b WHERE k = 3 - a.id)` failed for a `k` of 0 that no `a` asks for. So could one on two outer columns, or whose outer rows come from a join. Trino fails on the first too.

**Cause.** The correlated conditions are lifted into a join, and the subquery is grouped for all keys beneath it.

**Fix.** A row's failure becomes a value, which its group carries through the join. It is raised only for an outer row that has that group (`sql/plan/subquery/carried.rs`).
Unlike [a join to the outer values](sql-16-guarded-expression-fails.md), that keeps the join's keys and reads the outer rows once. [Other subqueries](../sql-correlation-does-not-guard-every-item.md) remain.

**Cost.** What may fail in such a subquery is computed twice, and its join stays an outer one.

**Test.** `tests/sql/guards.sql`
