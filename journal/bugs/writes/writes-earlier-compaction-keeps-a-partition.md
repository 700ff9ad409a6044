# An erased partition value stayed in the live manifest of a table that had been compacted
Kind: promise. State: fixed.

**Found by** an independent test of the deletion of files.

**Showed.** After `optimize`, a `DELETE` of a partition, `optimize` and `expire_snapshots`, a manifest still had the value.

**Cause.** A compaction's `DELETED` entries counted as harmless, since their partitions live on in its new files. A later `DELETE` ends that.

**Fix.** They are harmless only while all later snapshots are appends or compactions. Otherwise the next `optimize` rewrites their manifest once.

**Test.** `tests/test_erasure.py::test_an_earlier_compaction_keeps_no_erased_partition`
