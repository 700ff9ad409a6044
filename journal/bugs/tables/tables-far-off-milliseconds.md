# Timestamps beyond 2⁶¹ milliseconds all read as one time
Kind: wrong. State: fixed.

**Found by** a tester of the clients.

**Showed.** DuckDB's `infinity` in a `TIMESTAMP_MS`, and any other such value in a file, was a day in the year 73,071,226, in results and to functions.

**Cause.** Kernels clamp what they read to that range, and rely on its being refused as a result. Text and numbers made from it were not.

**Fix.** The scan refuses such a value, and names the column.

**Cost.** A column with one cannot be read.

**Test.** `tests/test_messy_files.py`, the table `infinite`
