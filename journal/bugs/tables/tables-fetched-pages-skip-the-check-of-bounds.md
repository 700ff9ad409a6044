# A selective query gave a damaged integer that lay outside the bounds in its footer
Kind: wrong. State: fixed.

**Found by** an independent test.

**Showed.** In a file with a page index and without checksums, `SELECT n FROM t WHERE k = 5` gave a value with a flipped bit, where `SELECT sum(n)` failed with `CORRUPT_FILE`.

**Cause.** When only some pages of a column are fetched, Arrow's reader decodes them. The check was made only in our own decoder.

**Fix.** Those blocks get the same check.

**Test.** `tests/test_values_beyond_bounds.py::test_it_is_noticed_where_only_some_pages_are_fetched`
