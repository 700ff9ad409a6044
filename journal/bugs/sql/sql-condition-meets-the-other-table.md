# A condition on the key of an outer join failed for a value that only the other table has
Kind: promise. State: fixed.

**Found by** a tester of answers.

**Showed.** `codes c LEFT JOIN events e ON c.code = e.code WHERE CAST(c.code AS integer) > 1` failed on a text in `events`.

**Cause.** DataFusion copies a condition on a key to the other side. The copy was bare unless the condition had been marked for [two checks](../../risky-conditions.md).

**Fix.** Every risky condition that the rule derives for a side is an early check, for any kind of join.

**Test.** `tests/sql/guards.sql`
