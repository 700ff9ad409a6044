# A REST table that 0.3 created still loses its metadata files by count, if its server does not name folders after tables
Kind: loss. State: open.

**Found by** a review of [the fix for other tables](writes-metadata-files-go-by-count.md).

**Showed.** A second table was registered from one of its metadata files. When that file left the log, the server deleted it, and the second table could no longer be loaded. Data files and manifests stay.

**Cause.** Release 0.3 set `write.metadata.delete-after-commit.enabled` on its tables. The next commit takes that off, but knows such a table only by the private name in its location.

**Fix.** None is possible for a table that has begun to lose them. Release 0.3 left no other mark: its `CREATE` wrote the same snapshot and properties as an `INSERT` into an empty table. So this table's metadata is that of one which another engine has created
with the property, and whose owner wants it. A commit must keep that. Only their first metadata files differ, and those are the first that the server deletes.

**Workaround.** Run `ALTER TABLE ... SET PROPERTIES delete_after_commit_enabled = false` on it before a table is registered from it.

**Test.** `tests/known_issues/test_files.py::test_a_table_of_an_earlier_release_keeps_its_metadata_files_whatever_its_folders_name`
