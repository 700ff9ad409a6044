# A `RANGE` to `infinity() FOLLOWING` was empty for the key `-infinity()`
Kind: wrong. State: fixed.

**Found by** an outside check of DataFusion's later fixes.

**Showed.** `count(*) OVER (ORDER BY a RANGE BETWEEN CURRENT ROW AND infinity() FOLLOWING)` was 0 for that row, and 4 in Trino.

**Cause.** The frame's end is the sum of the key and the offset, which is NaN. Where that sorts depends on the sign that the processor gives it.

**Fix.** An infinite offset reaches the infinity on its side from every number, for constant and computed offsets alike. A computed offset that is NaN is refused, as a constant one was.

**Test.** `tests/sql/frames.sql`
