# A join on `a = b OR (guard AND risky = c)` failed on large tables for a row that the guard keeps away
Kind: promise. State: fixed.

**Found by** an outside check.

**Showed.** `ON p.order_id = o.id OR (p.kind = 'order' AND CAST(p.reference AS bigint) = o.id)` gave rows for 2,000 by 2,000 rows, and failed for 3,000 by 2,000.

**Cause.** From five million expected pairs on, each alternative becomes a hash join, whose key was computed for every row. An alternative's other conditions also came before the test that no earlier one holds.

**Fix.** The key is NULL where it fails, and [one more join](../../risky-conditions.md#keys-within-an-or) decides whether such a row fails the query. Conditions keep their written order.

**Test.** `tests/test_join_keys.py::test_a_condition_guards_the_key_of_its_alternative`
