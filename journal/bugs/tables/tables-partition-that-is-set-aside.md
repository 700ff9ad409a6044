# A partition that was set aside as `_day=..` or staged as `_tmp_day=..` was read too
Kind: wrong. State: fixed.

**Found by** an independent test of clients.

**Showed.** Its rows counted twice.

**Cause.** Any name with `=` was exempt from being hidden, for the sake of columns such as `_year`.

**Fix.** Such a file is hidden, and so is such a folder at a depth where others have a plain partition. Elsewhere it is a partition if every file has that column, and the table is refused if only some do.

**Test.** `tests/test_as_written.py::test_a_partition_that_is_set_aside_is_not_read`
