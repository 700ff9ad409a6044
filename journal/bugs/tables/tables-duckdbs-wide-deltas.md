# Far-apart `integer`s that DuckDB wrote with `PARQUET_VERSION v2` give `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** an independent test of other engines' files.

**Showed.** A column of hashes cannot be read. Spark reads it; Trino and pyarrow fail too.

**Cause.** DuckDB writes differences of 33 bits, which Arrow's decoder refuses.

**Fix.** Such pages of DuckDB's are decoded as 64-bit integers, whose encoding is the same, and their low halves are passed on as a plain page. That covers nested and unsigned columns too.

**Cost.** One more copy of each such page.

**Test.** `tests/test_parquet_dialects.py::test_duckdbs_integers_with_differences_of_33_bits_are_read`
