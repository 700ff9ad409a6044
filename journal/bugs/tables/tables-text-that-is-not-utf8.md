# One byte that is not UTF-8 made a column of text unreadable
Kind: promise. State: fixed.

**Found by** an outside check of `30fea0d4`.

**Showed.** `WHERE town = 'Aachen'` gave `CORRUPT_FILE` if another row had a Latin-1 `München`. Spark writes such strings, and Trino reads them.

**Cause.** The Parquet library validates what it decodes as text.

**Fix.** Such a column chunk is decoded as bytes, and invalid sequences become U+FFFD. Pruning allows for that, and equality deletes
compare the stored bytes. See [the journal](../../invalid-text.md).

**Test.** `tests/test_invalid_text.py`; `tests/test_iceberg.py::test_an_equality_delete_tells_apart_texts_that_are_not_utf8`
