# A Hive table lacked the rows of files whose names end like a note's
Kind: wrong. State: fixed.

**Found by** an independent test of the connectors.

**Showed.** Parquet files named `*.log`, `*.json` or `*.tmp` were left out without an error. Spark and Trino read them.

**Cause.** A partition was listed by the rules for a plain folder, where people leave notes beside the data.

**Fix.** In a table of a metastore they are data. One that is not Parquet fails the query and is named, as it does in those engines.

**Test.** `tests/catalogs/test_hive.py::test_a_file_is_read_whatever_its_name_ends_in`
