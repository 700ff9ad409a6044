# A metadata file is deleted after 100 later commits, though a table was registered from it or a running backup still needs it
Kind: loss. State: fixed.

**Found by** an independent test of backups, and a review of the deletion gate.

**Showed.** A warehouse was listed and then copied, while one table got 102 commits. The copy had no metadata file of that table. A table that was registered from such a file, and has had no commit, can no longer be loaded. Data files and manifests stay.

**Cause.** Each commit deletes the metadata files that leave the table's log, and asks nobody. Through REST the server does that.

**Fix.** No commit deletes a metadata file, and a new REST table no longer asks its server to. [The collector does](../../outdated-metadata.md), after a day and through the gate. The next commit to a REST table that 0.3 created takes that property off it, and leaves its files to the collector too.
Such a table is known by its folder's name, or [by an earlier write](writes-old-table-loses-metadata-files.md). A table still loses them to its server if its owner asks for that with `delete_after_commit_enabled = true`.

**Test.** `tests/test_shared_files.py::test_no_commit_deletes_a_metadata_file`, the next there, and `test_the_server_no_longer_deletes_the_metadata_of_a_table_that_an_earlier_release_created`
