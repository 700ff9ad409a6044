# A Parquet footer with Dremio's own field gives `CORRUPT_FILE`
Kind: promise. State: fixed.

**Found by** an independent test of other engines' files.

**Showed.** Spark, Trino, DuckDB and pyarrow read such a file.

**Cause.** The Parquet library reads a known field by its number, and ignores its type.

**Fix.** A footer that fails to decode is decoded again without the optional fields that have another type than Parquet's, as Thrift prescribes. Only those that no row depends on are dropped: statistics, indexes and orders.

**Test.** `tests/test_parquet_dialects.py::test_a_footers_field_of_another_type_is_skipped`
