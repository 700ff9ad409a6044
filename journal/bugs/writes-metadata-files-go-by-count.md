# A metadata file is deleted after 100 later commits, though a table was registered from it or a running backup still needs it
Kind: loss. State: open.

**Found by** an independent test of backups, and a review of the deletion gate.

**Showed.** A warehouse was listed and then copied, while one table got 102 commits. The copy had no metadata file of that table. A table that was registered from such a file, and has had no commit, can no longer be loaded. Data files and manifests stay.

**Cause.** Each commit deletes the metadata files that leave the table's log, and asks nobody. Through REST the server does that.

**Fix.** In part: a warehouse heeds `gc.enabled = false`, and `holdfast init --accept-loss` [repairs a table that has any version left](writes-backup-of-a-busy-warehouse.md). To ask every other table, or to keep files for a least time, the deletion must move from the commit to the collector. That was not tried.

**Workaround.** Set `delete_after_commit_enabled = false` on a table while it is backed up, or while another table is registered from it.

**Test.** `tests/known_issues/test_files.py::test_a_metadata_file_that_another_table_is_registered_from_stays`
