# Dropping the key of live equality deletes left a table that Trino and Spark could not read
Kind: promise. State: fixed.

**Found by** an independent test against Iceberg's specification.

**Showed.** Holdfast itself went on reading it.

**Cause.** Iceberg's Java library looks such keys up in the current schema.

**Fix.** The drop is refused until `optimize` has applied the deletes, and so is a rollback that would bring them back ([journal](../../transitions.md)).

**Test.** `tests/test_transitions.py::test_the_key_of_equality_deletes_stays_until_they_are_compacted`
