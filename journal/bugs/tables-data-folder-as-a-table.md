# An Iceberg table's `data/` folder, if it is named as a table of its own, gives deleted rows
Kind: wrong. State: open.

**Found by** a review of the fixed entries.

**Showed.** With `--tables` at an Iceberg table's own folder, its rows 0 and 2 read as 0, 0, 1, 2, 2 from the table `data`.

**Cause.** It is a folder of Parquet files, and all are read. Nothing in it says which still count. [The check for such files](tables-iceberg-data-read-as-parquet.md) knows them only by a `data/` within the table.

**Fix.** None from the folder alone: it equals one of files that were copied out on purpose, so a refusal by its name and field ids would hit sound tables. Not tried: a look for `metadata/`
beside it. That lies outside the table, where a catalog's credentials may not reach, and metadata may be kept elsewhere.

**Test.** `tests/known_issues/test_tables.py::test_the_data_folder_of_an_iceberg_table_gives_no_deleted_rows`
