# `"$file_modified_time"` stayed old after a file was written again with the same bytes
Kind: wrong. State: fixed.

**Found by** an independent test of caches.

**Showed.** A condition on it lost every row, also with `reuse = false`.

**Cause.** In S3 the same bytes have the same ETag, by which results and footers were cached.

**Fix.** A listed file's version has its time too, and the column is taken from that.

**Cost.** Such a file is fetched again.

**Test.** `tests/test_as_written.py::test_a_file_that_is_written_again_with_the_same_bytes_has_its_new_time`
