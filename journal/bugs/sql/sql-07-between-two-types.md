# `BETWEEN` compared with each bound in a type of its own
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `REAL '0.1' BETWEEN 0e0 AND 0.1` was true, and is false in Trino.

**Cause.** It was two independent comparisons.

**Fix.** The bounds are first brought to the type of all three. `IN`, a simple `CASE`, `nullif` and `= ANY` already agreed with Trino.

**Test.** `tests/sql/comparisons.sql`
