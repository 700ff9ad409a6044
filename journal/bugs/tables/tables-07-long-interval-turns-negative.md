# A Parquet interval of 597 hours or more was negative
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** DuckDB's 1000 hours were read as -694,967,296 ms.

**Cause.** Parquet's days and milliseconds are unsigned, and Arrow's decoder takes them as signed.

**Fix.** `Footer::as_meant` takes them as unsigned, at any depth. A file with an Arrow schema keeps its signs, since Arrow's
writer stores negative intervals as they are. An interval that is read as months is refused if it has days too.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `hours`
