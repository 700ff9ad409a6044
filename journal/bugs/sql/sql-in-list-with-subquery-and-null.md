# `x IN ((SELECT ...), NULL) OR x > ...` is refused if `x` needs a cast
Kind: promise. State: fixed.

**Found by** an independent comparison of answers with Trino's.

**Showed.** `NOT_SUPPORTED`, with a dump of the plan.

**Cause.** DataFusion turns a list that has shrunk to one scalar subquery into an `IN` of that subquery, which it cannot run.

**Fix.** An item that is a column, as a subquery's value is when the list is bound, is compared by `=`.

**Test.** `tests/sql/guards.sql`
