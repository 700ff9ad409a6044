# On SeaweedFS, `DROP SCHEMA ... CASCADE` dropped the tables and then ended with `COMMIT_UNKNOWN`
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** It took a query that still read a table, or a table elsewhere that could not be checked.

**Cause.** The gate kept the dropped table hidden, and that server cannot drop the schema without deleting its files.

**Fix.** The gate is asked before the first step. The statement waits up to a minute, and otherwise fails with the cause and no change.

**Test.** `tests/catalogs/test_seaweedfs.py::test_a_cascade_changes_nothing_if_a_tables_files_must_stay`
