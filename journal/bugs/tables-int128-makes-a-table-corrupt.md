# One `Int128` column of Polars' makes its whole table `CORRUPT_FILE`
Kind: promise. State: open.

**Found by** an independent test of clients.

**Showed.** No column can be read. DuckDB reads the others.

**Cause.** The Parquet library cannot parse the footer's optional Arrow schema, and `decoded_fields` passes that on as damage.

**Fix.** Not tried yet. Ignoring that schema would also change the types of other columns, such as durations.

**Workaround.** Cast the column to a decimal before writing.

**Test.** `tests/known_issues/test_refused_queries.py::test_the_columns_beside_polars_int128_are_read`.
