# Far-apart `integer`s that DuckDB wrote with `PARQUET_VERSION v2` give `CORRUPT_FILE`
Kind: promise. State: open.

**Found by** an independent test of other engines' files.

**Showed.** A column of hashes cannot be read. Spark reads it; Trino and pyarrow fail too.

**Cause.** DuckDB writes differences of 33 bits, which Arrow's decoder refuses.

**Fix.** Not tried yet. The page could be decoded as 64-bit integers.

**Workaround.** Write version 1.

**Test.** `tests/known_issues/test_refused_queries.py::test_integers_with_differences_of_33_bits_are_read`.
