# In SeaweedFS's catalog, `DROP SCHEMA ... CASCADE` failed while a query read one of its tables
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** `8a86cb85` dropped the schema, and failed the reader.

**Cause.** That server deletes a table's files with its name. So a table whose files the gate keeps stays in its schema, under a private name.

**Fix.** The statement waits ten seconds for readers, and then goes on, so that they may fail with `SNAPSHOT_GONE`. A table that cannot be checked still fails it before any change, and is named: [that is the gate's rule](writes-unreadable-table-stops-deletion.md).

**Test.** `tests/test_valid_writes.py::test_a_schema_on_seaweedfs_is_dropped_while_a_query_reads_it`
