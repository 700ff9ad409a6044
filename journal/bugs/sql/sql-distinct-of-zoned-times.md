# `array_agg(DISTINCT)` and `max(DISTINCT)` refused times whose zone varies by row
Kind: promise. State: fixed.

**Showed.** Trino answers, and the documents did not list the refusal.

**Cause.** The binder could only hand a function the key in place of the value.

**Fix.** Our aggregates make their own keys, and are given the value. A recursion whose subquery needs the row for more than a filter is
still refused, and now listed.

**Test.** `tests/sql/time_zones.sql`
