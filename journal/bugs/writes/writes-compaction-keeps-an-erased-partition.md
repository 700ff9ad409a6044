# An erased row's partition value stays in a manifest if `optimize` changes the partitioning or applies equality deletes
Kind: promise. State: fixed.

**Found by** a review of the fix for [erased values in manifests](writes-erased-values-stay-in-manifests.md).

**Showed.** After `optimize` and an expiry, the current snapshot still named a partition whose rows were all deleted.

**Cause.** A compaction must record the files that it removes with their partitions, since other engines find conflicts by them. The expiry keeps that snapshot, as it is the current one.

**Fix.** Such a compaction adds a second snapshot in the same commit, which leaves those entries out. An expiry can then remove the first. The second has no `holdfast.query-id`.

**Test.** `tests/test_erasure.py::test_one_compaction_erases_a_partition_that_equality_deletes_have_emptied`, and the next there
