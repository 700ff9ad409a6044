# `RIGHT JOIN LATERAL ... ON true` gave no rows when its left side was empty
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The right rows were lost.

**Cause.** The binder made it an inner join, to copy an answer that Trino gives with some of its plans.

**Fix.** It is a right join, as in the standard. The same goes for `FULL JOIN`, and for `UNNEST` and `JSON_TABLE` that do not use the left
side.

**Test.** `tests/sql/joins.sql`
