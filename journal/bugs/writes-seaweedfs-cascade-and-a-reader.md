# In SeaweedFS's catalog, `DROP SCHEMA ... CASCADE` fails a query that is still reading one of its tables after 45 s
Kind: promise. State: open.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** `8a86cb85` dropped the schema, and failed the reader. With the gate, the `DROP` failed instead.

**Cause.** That server deletes a table's files with its name. So a table whose files the gate keeps stays in its schema, under a private name.

**Fix.** In part. The statement waits 45 s for readers, or `--stall-seconds` if that is less, and then goes on, so that they may fail with `SNAPSHOT_GONE`. The schema is the folder of those files, so one of the two must
give way. To wait without a bound would let one forgotten reader hold up a statement that cannot be cancelled. A table that cannot be checked still fails it before any change, and is named: [that is the gate's rule](writes/writes-unreadable-table-stops-deletion.md).

**Workaround.** Drop the schema after its readers have ended.

**Test.** `tests/known_issues/test_files.py::test_a_reader_outlasts_the_drop_of_its_schema_on_seaweedfs`. For what is fixed: `tests/test_valid_writes.py::test_a_schema_on_seaweedfs_is_dropped_while_a_query_reads_it` and the next
