# An Iceberg table's `data/` folder, named as a table of its own, gave deleted rows
Kind: wrong. State: fixed.

**Found by** a reviewer of the documents.

**Showed.** With `--tables` at an Iceberg table's own folder, its rows 0 and 2 read as 0, 0, 1, 2, 2 from the table `data`.

**Cause.** It is a folder of Parquet files, and nothing in it says which still count.

**Fix.** A folder named `data` is refused if Iceberg's `metadata/` lies beside it, with numbered files: a tester had a sound table refused for others. Where that may not be listed, or is kept elsewhere, the folder equals one of files that were copied out
on purpose, and is read as what it was declared to be.

**Cost.** One more listing for a table of that name.

**Test.** `tests/test_iceberg.py::test_the_data_folder_of_a_table_is_no_table_of_its_own`
