# A Parquet footer with Dremio's own field gives `CORRUPT_FILE`
Kind: promise. State: open.

**Found by** an independent test of other engines' files.

**Showed.** Spark, Trino, DuckDB and pyarrow read such a file.

**Cause.** The Parquet library reads a known field by its number, and ignores its type.

**Fix.** Not tried yet.

**Workaround.** Write the file again with another engine.

**Test.** `tests/known_issues/test_refused_queries.py::test_a_footers_field_of_another_type_is_skipped`.
