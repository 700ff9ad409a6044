# An erased row's partition value stays in a manifest if `optimize` changes the partitioning or applies equality deletes
Kind: promise. State: open.

**Found by** a review of the fix for [erased values in manifests](writes-erased-values-stay-in-manifests.md).

**Showed.** After `optimize` and an expiry, the current snapshot still named a partition whose rows were all deleted.

**Cause.** A compaction must record the files that it removes with their partitions, since other engines find conflicts by them. The expiry keeps that snapshot, as it is the current one.

**Fix.** Not made. The compaction would have to add a second snapshot, and a write has one.

**Workaround.** Run `optimize` twice before `expire_snapshots`.

**Test.** `tests/known_issues/test_files.py::test_one_compaction_erases_a_partition_that_equality_deletes_have_emptied`
