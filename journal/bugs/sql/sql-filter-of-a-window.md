# An aggregate over a window failed for a row that its `FILTER` drops
Kind: promise. State: fixed.

**Showed.** `sum(10 / n) FILTER (WHERE n > 0) OVER (...)` divided by zero for some frames.

**Cause.** Most operators for windows compute the arguments of all rows, and filter afterwards.

**Fix.** The binder puts each computed argument under a `CASE` on the filter.

**Test.** `tests/sql/window_functions.sql`
