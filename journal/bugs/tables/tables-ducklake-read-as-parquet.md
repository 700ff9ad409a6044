# A DuckLake table's folder gave deleted rows, and rows of NULLs
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Four live rows read as nine.

**Cause.** Its files, those of deletes too, are plain Parquet, and only its database knows which count.

**Fix.** A file that is named as DuckLake names them is refused.

**Test.** `tests/test_messy_files.py::test_hives_summer_time_goes_on_after_2099_and_ducklake_is_refused`
