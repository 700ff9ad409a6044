# A cast or arithmetic in a correlated subquery's select list made a join try every pair, or fail for a dropped outer row
Kind: hang. State: fixed.

**Found by** a tester of answers. The fix of [sql-16](sql-16-guarded-expression-fails.md) caused it.

**Showed.** `c_custkey IN (SELECT CAST(o_custkey AS integer) FROM orders WHERE o_totalprice < c_acctbal)` at scale 1 had taken 0.1 s, and did not end. Nor did such a subquery
in an `ON`, or after a comma. One with `t.id = CAST(o.v AS bigint)` failed for a row of `o` that a later `WHERE` drops.

**Cause.** It was joined to the distinct outer values first. Those are taken from the outer rows as they are bound, and no later condition or key reaches them.

**Fix.** That way is preferred only if the subquery merely equates one outer column, whose source has no join, no correlation of its own and nothing that may fail. All else is planned as before sql-16.

**Cost.** There the select list [can fail again](../sql-correlation-does-not-guard-every-item.md) for a row that no outer row asks for.

**Test.** `tests/test_subqueries.py::test_a_risky_item_does_not_cost_a_join_its_key`, `tests/sql/guards.sql`
