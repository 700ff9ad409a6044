# A correlated subquery's `WHERE` can raise an error for a row that matches no outer row
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** `EXISTS (SELECT 1 FROM vals v WHERE v.attribute = a.id AND CAST(v.value AS integer) > 5)` fails on a text of an attribute that no `a` has.
So do `IN`, a scalar subquery and `LATERAL`.

**Cause.** The correlated conditions are lifted into a join (`plan/subquery/pull_up.rs`), and the others stay beneath it.

**Fix.** A row on which the condition fails passes with the values that it failed on, and the join computes it again (`plan/subquery/deferred.rs`). Beneath an aggregate it is guarded [only where a select list is](../sql-correlation-does-not-guard-every-item.md).

Two ways failed. To join the outer values first lacks the key of `IN`, and with an inequality tried every pair (`tests/test_subqueries.py::test_a_risky_condition_does_not_cost_a_subquery_its_key`).
To give an aggregate's failed rows groups of their own passed the cases, but a condition on the aggregate could drop such a group, and the query would answer without those rows.

**Test.** `tests/sql/guards.sql`
