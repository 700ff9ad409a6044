# An `INSERT` that a gateway had repeated was told as failed, if its table was then dropped and had left an older metadata file
Kind: outcome. State: fixed.

**Found by** an independent test of [the proof from a dropped table's metadata](../writes-outcome-cannot-be-told.md). No release had it.

**Showed.** The write ended with `COMMIT_CONFLICT`. The table was registered again, and had its rows (W2).

**Cause.** The newest file in the table's usual folder was taken for its last version. But `write.metadata.path` puts later ones elsewhere, and a purge leaves those that the metadata log no longer lists.

**Fix.** Only the very file on which the refused commit was built counts, if it is still there and the newest in its own folder. A look after a restart knows of no such file, and so has no such proof.

**Test.** `tests/faults/test_late_requests.py::test_an_older_metadata_file_does_not_pass_for_the_last`
