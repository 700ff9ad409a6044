# Text that is not UTF-8 lost its bytes once its column was a partition
Kind: loss. State: fixed.

**Found by** an independent test of writes.

**Showed.** After `optimize` and an `UPDATE` of another column, the files had U+FFFD for two different bytes.

**Cause.** A manifest holds only UTF-8, so the partition got the replaced text. The next rewrite took the column from there.

**Fix.** A rewrite refuses to put such a value into an identity partition. Where a partition has U+FFFD already, the column is read from the file.

**Cost.** Such rows cannot be compacted or updated until the value or the partitioning is changed.

**Test.** `tests/test_transitions.py::test_no_partition_replaces_the_stored_bytes_of_text`
