# A recursion rounded numbers, cut texts and changed zones
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** 2.25 became 2 in a column that copies another.

**Cause.** The types were widened once, and what still did not fit was cast down.

**Fix.** They are widened until the step fits. A type that grows in every round, as a decimal does that is multiplied by 1.5, is refused
with the name of its column, as in Trino.

**Test.** `tests/sql/extensions.sql`
