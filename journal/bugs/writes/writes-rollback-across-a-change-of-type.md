# A rollback to before a `CREATE OR REPLACE` gave values that the table never had
Kind: wrong. State: fixed.

**Found by** an independent test of writes.

**Showed.** `(7, 8)` became `(1970-01-08, NULL)`.

**Cause.** A rollback keeps the new columns. One with a new type has a new id, but for a partition's column, which must keep its id.

**Fix.** Such a rollback is refused, with the statement that copies the rows back ([journal](../../transitions.md)). After another engine's, a column that has one id with two types is refused when it is read. One with a new id is NULL, as Iceberg specifies.

**Test.** `tests/test_transitions.py::test_no_rollback_crosses_a_change_of_type`
