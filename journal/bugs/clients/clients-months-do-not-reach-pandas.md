# `to_pandas` fails for an `interval year to month`
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** pyarrow's `ArrowNotImplementedError`.

**Cause.** Every type that is not nested was left to pyarrow.

**Fix.** Such a column gets the values that a cursor gives.

**Test.** `tests/clients/test_own_python.py::test_pandas_gets_months_as_a_cursor_does`
