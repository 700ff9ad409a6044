# `to_pandas` dropped a row's field, gave numbers for timestamps, and failed for arrays of text
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** A row with two fields named `a` had one. A `timestamp(9)` within a row was an integer. `split(...)` raised pyarrow's error.

**Cause.** Nested columns were handed to pyarrow as they were.

**Fix.** One that pyarrow would change or refuse gets the values that a cursor gives.

**Cost.** Those are Python's lists and dicts, which are slower to make.

**Test.** `tests/clients/test_own_python.py::test_pandas_gets_nested_values_whole`
