# A table whose current manifest list was lost could not be read as of an earlier snapshot
Kind: promise. State: fixed.

**Showed.** Nor could `$snapshots` say which there are. The journal admitted it.

**Cause.** The current snapshot was pinned first, and the others derived from it.

**Fix.** Time travel and the tables of history pin only the metadata file.

**Test.** `tests/test_writes.py::test_the_history_of_a_table_is_read_though_its_current_manifest_list_is_lost`
