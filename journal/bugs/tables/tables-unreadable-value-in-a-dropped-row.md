# An unreadable value in a dropped row failed the query or not, by timing
Kind: promise. State: fixed.

**Found by** reasoning about [the order of filters](../../scan-cliffs.md).

**Showed.** `WHERE at < TIME '00:01:00' AND kind > 0` could give `NOT_SUPPORTED` for a stored `24:00:00` in a row whose `kind` was 0.

**Cause.** Conditions that cannot fail run in the order of their measured cost, but reading their columns can fail. Also, dates of
the legacy calendar were converted for a whole block or only for its picked rows, depending on how many were left.

**Fix.** When a block is filtered again after a failure, a condition that fails is retried after the others. That succeeds whenever
any order would. A block that cannot be converted whole is converted as its rows are taken.

A `LIMIT` still reads an unspecified number of rows beyond its own, so a value that only such a row has may or may not be met.

**Test.** `tests/test_filter_order.py::test_a_row_that_another_condition_drops_fails_nothing`
