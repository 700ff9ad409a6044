# A REST table that 0.3 created still lost its metadata files by count, if its server does not name folders after tables
Kind: loss. State: fixed.

**Found by** a review of [the fix for other tables](writes-metadata-files-go-by-count.md).

**Showed.** A second table was registered from one of its metadata files. When that file left the log, the server deleted it, and the second table could no longer be loaded. Data files and manifests stay.

**Cause.** Release 0.3 set `write.metadata.delete-after-commit.enabled` on its tables. The next commit took that off, but knew such a table only by the private name in its location.

**Fix.** That release left no mark of its own, and its snapshots are like those of later ones. So a commit takes the property off any table that Holdfast has written before, unless that still has a first snapshot of another engine's.
The collector then deletes the outdated files, through the gate. Any other table with the property is marked `holdfast.collects-metadata = false`, and keeps it. A false match loses nothing: the files go a day later, as long as Holdfast writes to the table.

**Test.** `tests/test_shared_files.py::test_a_table_of_an_earlier_release_keeps_its_metadata_files_whatever_its_folders_name`
