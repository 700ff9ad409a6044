# A condition failed for a row that `EXISTS`, or a condition to its left, drops
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `(SELECT count(*) ...) > 0 AND CAST(v AS integer) > 5` failed on a text in a row that the first condition drops. So did two
other shapes.

**Cause.** The binder put conditions without subqueries first, and held back only those behind `EXISTS`. Above a window, the optimizer took
it that every condition on the input's columns moves down, while only those on the partition's keys do.

**Fix.** A condition that may fail keeps its place behind a subquery, and waits for `EXISTS` and `IN` even if it has a subquery of its own.
The optimizer asks the window which columns pass.

**Test.** `tests/sql/guards.sql`
