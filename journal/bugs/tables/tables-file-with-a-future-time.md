# An Iceberg file on a disk gave `SNAPSHOT_GONE` for as long as its time lay in the future
Kind: promise. State: fixed.

**Found by** an independent test of plain use. No release had it.

**Showed.** A data file's time was set a day ahead, as a copy from a machine with a wrong clock may. Every query of the table failed.

**Cause.** A file that is [later than the query's acceptance](../../overwritten-iceberg-files.md) is taken for overwritten.

**Fix.** On a disk, a time that is still to come by the worker's clock shows nothing.

**Cost.** A worker whose clock is behind misses an overwrite on a disk that is newer than the difference.

**Test.** `tests/test_overwritten_files.py::test_a_file_on_a_disk_may_have_a_time_that_is_still_to_come`
