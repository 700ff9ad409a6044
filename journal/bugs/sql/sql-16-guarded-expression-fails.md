# A long `coalesce` was not lazy, and under `try` gave NULL for a value
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `try(coalesce(CASE ... END, 10 / n))` was NULL where the `CASE` had a value. Two more expressions failed for rows that the query
drops: a condition on the left side in the `ON` of a `LEFT JOIN`, and an aggregate's argument in a correlated subquery.

**Cause.** A first argument of over 64 nodes cannot be written twice as a `CASE`, and went to a kernel that computes both arguments.
DataFusion copied the `ON` condition to the other side's key. The subquery was grouped for all keys before it was joined.

**Fix.** The later arguments become a lambda, which the kernel applies to the rows that need it. For the `ON` see
[known-04](known-04-guarded-condition-fails.md). A correlated subquery whose select list or aggregates may fail is joined to the outer
values first, except where those depend on the latest rows of a recursion, which can be read only once. That [did harm](sql-risky-item-costs-a-key.md), and is now done
only in plain cases. [The others](../sql-correlation-does-not-guard-every-item.md) are open.

**Cost.** Such a subquery reads the outer rows twice.

**Test.** `tests/sql/guards.sql`
