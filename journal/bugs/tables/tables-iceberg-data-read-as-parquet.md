# An Iceberg table whose metadata lies elsewhere was read as plain Parquet, with its deleted rows
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** With `write.metadata.path`, the rows 0 and 2 read as 0, 0, 1, 2, 2.

**Cause.** A folder without `metadata/` was taken for a plain one.

**Fix.** One is refused if all its files lie in `data/` and have field ids. So is [that `data/` itself](tables-data-folder-as-a-table.md), beside its metadata.

**Test.** `tests/test_messy_files.py::test_an_iceberg_tables_data_without_its_metadata_is_refused`
