# An index that pandas stored as a range was NULL beside other files' values
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** Of two frames after `set_index("id")`, the one with evenly spaced ids had NULL for all of them.

**Cause.** pandas then writes no column, but only the range's ends and step in the footer.

**Fix.** A read of that column from such a file is refused by name, with the remedy `index=True`.

**Test.** `tests/test_as_written.py::test_an_index_that_pandas_stored_as_a_range_is_not_null`
