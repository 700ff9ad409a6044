# `try` and `TRY_CAST` gave a value for Trino's NULL, or NULL for its value
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Nested text, a unit in the plural, a date plus hours, the zone `EST`, the year 20,240,310, and a repeated anchor in a pattern.

**Cause.** Only a cast of flat text knew that it was beneath `try`.

**Fix.** `Context::is_tried` reaches every kernel, and each of these extensions looks at it. A pattern may repeat an anchor or a
look-around. `a**` and `\p{InGreek}`, which were NULL too, are refusals, as is a reference to a later group. Subqueries and aggregates are
beyond the reach of `try`, and keep their extensions.

**Cost.** A kernel's binding has one more field.

**Test.** `tests/sql/casts.sql`, `tests/sql/regular_expressions.sql`
