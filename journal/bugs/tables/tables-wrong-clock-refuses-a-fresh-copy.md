# A coordinator whose clock was behind refused a fresh Iceberg file whose size its manifest has wrong
Kind: promise. State: fixed.

**Found by** a review of the documents.

**Showed.** With a clock a day behind, such a table gave `SNAPSHOT_GONE` for a day (F11).

**Cause.** The file's time, by the store's clock, was compared with the query's acceptance, by the coordinator's.

**Fix.** The acceptance is [converted to the store's clock](../../overwritten-iceberg-files.md#the-clocks). A disk tells no time, so [one case remains](../tables-overwrite-that-keeps-its-time.md) there.

**Test.** `tests/test_overwritten_files.py::test_a_clock_that_is_behind_refuses_no_fresh_file_on_a_disk`, and the one before it
