# Spark's `TIMESTAMP_NTZ` of the year 1000 moved five days if it shared a struct with an INT96
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** `s.n` was 0999-12-27.

**Cause.** The calendar was chosen for a whole top-level field.

**Fix.** It is chosen for each Parquet column, by `map_leaf_values`.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `spark_pair`
