# Spark's intervals in a folder of Parquet files were read as integers
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** `INTERVAL '1-2' YEAR TO MONTH` came back as the `integer` 14, and three hours as the `bigint` 10800000000.

**Cause.** Spark stores months and microseconds without a Parquet type. Only its own schema in the footer says what they are, and that was not read.

**Fix.** A folder takes those types from Spark's schema, at any depth (`formats/folder/spark.rs`). A table whose catalog declares an integer still gives one, as in Trino.

**Cost.** Such a column changes its type. As with pandas' durations, a value with microseconds fails the query that reads it. A folder in which
one column has both intervals and integers is refused, and so is a copy of such a column to Iceberg, which has no intervals. Workers convert the values, so this needs a new engine version.

**Test.** `tests/test_messy_files.py::test_what_is_read` and `test_what_is_refused_rather_than_read_wrongly`, on `spark_intervals` and `spark_retyped`
