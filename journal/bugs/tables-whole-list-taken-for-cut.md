# An Iceberg table whose totals Spark has left too high fails with `CORRUPT_FILE` after PyIceberg adds to it
Kind: promise. State: open.

**Found by** a review of the fixed entries.

**Showed.** Spark deletes [a file that was listed twice](tables-totals-that-are-too-high.md), and PyIceberg then appends. Reads and `INSERT`s are refused, though the table is valid, until
Spark or Trino commits. An `INSERT` by Holdfast after that mends the totals for good. So too while a list of [DuckDB's](tables-duckdbs-long-lists.md) has exactly 2,048 manifests.

**Cause.** [The fix of writes-21](writes-21-insert-buries-a-damaged-list.md) takes a list with fewer files than its snapshot's totals for one that was cut short. It stays, as the old bug lost rows in silence.

**Fix.** PyIceberg's commits write one block, so such a list could be trusted. But its writer can make several, and the cut list that first showed the bug was made so: it would be read again.
To try: read the ancestors' lists, back to one that is surely whole and falls short by as much. That fails once they have expired.

**Test.** `tests/known_issues/test_tables.py::test_a_table_whose_total_java_has_left_too_high_is_read_after_pyiceberg_has_added_to_it`
