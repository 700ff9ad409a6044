# A warehouse's `DROP` deleted the uncommitted files of a table that had been registered from it
Kind: loss. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** A table was registered in a REST catalog and dropped in its warehouse. A write that was under way at the purge committed, and left the table unreadable.

**Cause.** The purge proposed all that lay in the folder, and no table named those files yet.

**Fix.** If another table writes to the same folder, only the files that the dropped table names are considered.

**Test.** `tests/test_shared_files.py::test_a_drop_spares_the_running_write_of_a_table_in_the_same_folder`
