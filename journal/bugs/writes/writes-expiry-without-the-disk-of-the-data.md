# An expiry is complete, and its data files stay, if the coordinator lacks the disk of the table's `write.data.path`
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** Erased rows stayed on that disk (U2, U7).

**Cause.** A file that is not found counts as deleted.

**Fix.** A missing folder proves nothing by itself, since it goes with its last file. It does prove something while a snapshot that is to be expired has a file there.
The expiry then leaves the commit to a peer, or fails without a change. It looks again before it deletes, and keeps a file of its own in the folder meanwhile, or a successor would take its work for a missing disk. An operator who has deleted those files by hand puts any file in the folder, as the error says.

**Test.** `tests/test_unreadable_tables.py::test_an_expiry_that_cannot_see_its_data_files_changes_nothing`
