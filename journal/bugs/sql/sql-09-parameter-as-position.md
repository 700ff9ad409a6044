# A parameter became the position or the name of a column
Kind: wrong. State: fixed. Also: promises-05

**Found by** an outside check of `6e38e5b`.

**Showed.** `ORDER BY ?` with 2 sorted by the second column, and `USING id` read a column.

**Cause.** Values are bound as text, a whole number was written bare, and nothing checked that a value is constant.

**Fix.** Where a key may begin, a whole number is written `(+2)`. A value with a column, a subquery, an aggregate or a window is refused.

**Test.** `tests/sql/ordering.sql`
