# A 50% sample of a 50% sample had half of the rows
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Two random filters that read alike were applied as one.

**Cause.** DataFusion joins stacked filters through a set, and equal expressions are one value to it in other rules too.

**Fix.** Each random call carries its place in the text (`drawn_at`), so no two are equal, and a random filter is never moved. Fifty shapes
were put to Trino, and four more were wrong: `random(2) = 0 AND random(2) <> 1` drew once; so did two `sum(random())` and two windows
ordered by `random()`; a random `ON` of an inner join was drawn after later joins; and `WHERE a = b + random(2)` became a key, drawn for
each row and not for each pair. The last two are mended in `patches/join_keys.rs`.

**Cost.** A sample is taken after the columns beneath it are computed. A kernel's binding has one more field.

**Test.** `tests/sql/chance.sql`
