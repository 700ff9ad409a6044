# An Iceberg table whose totals Spark has left too high failed with `CORRUPT_FILE` after PyIceberg adds to it
Kind: promise. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** Spark deletes [a file that was listed twice](tables-totals-that-are-too-high.md), and PyIceberg then appends. Reads and `INSERT`s were refused, though the table was valid, until
Spark or Trino committed.

**Cause.** [The fix of writes-21](../writes/writes-21-insert-buries-a-damaged-list.md) takes a list with fewer files than its snapshot's totals for one that was cut short. It stays, as the old bug lost rows in silence.

**Fix.** The ancestors' lists are read, back to one that is surely complete and falls short by as much. That
[fails once they have expired](../tables-high-totals-after-expiry.md).

**Test.** `tests/test_manifest_lists.py::test_a_total_that_java_has_left_too_high_is_explained_by_the_ancestors`
