# An erased row's partition value stayed in a manifest if another engine had emptied the partition by position deletes
Kind: promise. State: fixed.

**Found by** an independent test of erasure beside Trino.

**Showed.** Trino deleted all rows of a partition by another column. After `optimize` and an expiry, the current snapshot's manifests still named the partition.

**Cause.** [The second snapshot that erases such entries](writes-compaction-keeps-an-erased-partition.md) was added only for equality deletes. Holdfast's own position deletes never empty a file, since it removes that instead.

**Fix.** A compaction that writes fewer partitions than it has read says so in its summary, as `holdfast.emptied-partitions`, and adds the second snapshot.

**Test.** `tests/test_erasure.py::test_one_compaction_erases_a_partition_that_position_deletes_have_emptied`
