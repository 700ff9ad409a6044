# One `Int128` column of Polars' makes its whole table `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** No column can be read. DuckDB reads the others.

**Cause.** The Parquet library cannot parse the footer's optional Arrow schema, and `decoded_fields` passes that on as damage.

**Fix.** The embedded schema is parsed again with another width for such integers. They are then `varbinary`, as Parquet's own schema says and as DuckDB reads them.
To ignore that schema would have been simpler, but would have made integers of the durations beside them.

**Test.** `tests/test_parquet_dialects.py::test_polars_int128_is_bytes_and_the_columns_beside_it_keep_their_types`
