# An erased partition's value stayed in a manifest if it had had a delete file, or the partitioning had changed
Kind: promise. State: fixed.

**Found by** an independent test of [the fix before it](writes-position-deletes-keep-an-erased-partition.md).

**Showed.** After `DELETE`, `optimize` and an expiry, a manifest still had the value. A second round removed it.

**Cause.** A compaction found its emptied partitions by counting those of the data files before and after. That missed the delete files which it removed, and new partitions made up for emptied ones.

**Fix.** It counts the partitions of those delete files too, and doubts all partitions if rows went while the table has files of another partitioning.

**Test.** `tests/test_erasure.py::test_a_partition_that_had_another_engines_delete_file_is_erased`, and the test before it
