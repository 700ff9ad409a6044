# A folder that one Spark job had written gave `SNAPSHOT_GONE` for good, if an attempt had left a file behind
Kind: promise. State: fixed.

**Found by** an independent test of folders that `e79e07d1` reads.

**Showed.** The job had ended with `_SUCCESS`, and a file of an attempt lay below `_temporary/` that was never published.

**Cause.** Every published file was of a job that still had a staged one, which is how [an overwrite looks half-way](../tables-folder-that-is-being-replaced.md).

**Fix.** The job has ended if `_SUCCESS` is as new as every published file (`formats/folder/staging.rs`). An older one may be an earlier job's, since an overwrite of partitions leaves it in place.
Without such a `_SUCCESS` the folder is like one whose job is still running. The error then names the folder to remove.

**Test.** `tests/test_misleading_folders.py::test_an_attempt_that_outlives_its_job_fails_no_query`
