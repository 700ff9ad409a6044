# In SeaweedFS's catalog, `DROP SCHEMA ... CASCADE` fails while a query reads one of its tables, or some other table cannot be checked
Kind: promise. State: open.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** `8a86cb85` dropped the schema, and failed the reader.

**Cause.** That server deletes a table's files with its name. So a table whose files the gate keeps stays in its schema, under a private name.

**Fix.** In part. The statement used to drop the tables and end with `COMMIT_UNKNOWN`. It now fails before any change, and names the cause.

**Workaround.** Run it again later, or name that table in `--assume-unshared`.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_schema_on_seaweedfs_is_dropped_while_a_query_reads_it`.
