# An equality delete of the partition 0.0 also deleted from the partition -0.0
Kind: loss. State: fixed.

**Found by** an independent test modelled on other engines' bug reports.

**Showed.** A live row was missing, and `optimize` made that lasting.

**Cause.** Partitions were compared as numbers. Iceberg compares the bits of floats.

**Fix.** `Partition` is a type with Iceberg's equality, which deletes, pruning, compaction and `$partitions` all use.

**Test.** `tests/test_erasure.py::test_an_equality_delete_of_the_partition_zero_spares_minus_zero`
