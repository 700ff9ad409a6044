# Aggregates took `row(time, offset)` and `row(instant, zone)` for zoned times
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Two rows counted as one, `max` picked the lesser, or the task panicked.

**Cause.** Aggregates know only their arguments' Arrow types, and those were the same.

**Fix.** The fields of a row with these names carry a mark in their metadata. The layout of zoned times, which pages hold, is unchanged.

**Cost.** In a page of Arrow, such a row has that metadata.

**Test.** `tests/sql/aggregates.sql`
