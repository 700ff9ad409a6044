# An expiry is complete, and its data files stay, if the coordinator lacks the disk of the table's `write.data.path`
Kind: promise. State: open.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** Erased rows stayed on that disk (U2, U7).

**Cause.** A file that is not found counts as deleted.

**Fix.** Not tried yet. That the folder is missing proves nothing, since it is also removed with its last file.

**Workaround.** Mount every disk of a table on every coordinator.

**Test.** `tests/known_issues/test_files.py::test_an_expiry_that_cannot_see_its_data_files_is_not_complete`
