# A Spark stream's files were read before its first batch had committed
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A folder with an empty `_spark_metadata` had the rows of two attempts.

**Cause.** The log was recognized only by a file within it.

**Fix.** `folder::inspect` goes by the folder, or by Hadoop's marker for it in a bucket. The log is read before the files are
listed, so a batch that commits in between is not taken for damage. A metastore's table with `recursive-directories=false`
never saw the log at all, and now does.

**Cost.** One more listing for a stream.

**Test.** `tests/test_messy_files.py::test_what_is_read`, the table `starting`
