# After a `chmod` or a backup by hard links, queries of an Iceberg table on a disk failed with `SNAPSHOT_GONE`
Kind: promise. State: fixed.

**Showed.** Three queries in a row, all begun afterwards, on a table of 300 files. It came with the fix of tables-13.

**Cause.** A manifest has no ETags, so a worker keeps a file's with its footer. That had the time of the inode's last change.

**Fix.** An Iceberg file, which nobody may rewrite, is pinned by its inode, size and time of writing alone, as before. Folders are
listed for each query, and metadata files are only read again. Another engine's file has since been [looked at again for each scan](../tables-overwrite-that-keeps-its-time.md) instead.

**Test.** `tests/test_iceberg.py::test_new_permissions_of_its_files_fail_no_later_query`
