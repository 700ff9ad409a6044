# Seven kinds of folder that DuckDB reads were refused
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Maps and times did not widen, and whether three integer types did depended on their files' names. A partition
column that was all NULL in the files, a dictionary at offset 0 and row groups out of order were errors.

**Cause.** `widen` lacked cases, and the footer was checked more strictly than the format is.

**Fix.** Maps, times, and decimals with integers widen. The offset 0 means no dictionary. Row groups are sorted by where they
lie, and keep the row numbers of the footer's order. Two columns that differ only in capitals still cannot be named, as in
Trino: that is a clear error, and `SELECT *` gives both.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the tables `maps`, `times`, `integers`, `untyped`, `zero_offset`
and `reversed`
