# A table in a folder of tables loses its imported files if the coordinator has started without that folder's disk
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** An expiry of the table from which it had imported deleted those files.

**Cause.** An empty mount point lists as a catalog without tables.

**Fix.** In part. [A root that has gone since the coordinator started](writes-unreadable-importer-in-a-folder.md) stops deletion. So does one that had tables when this coordinator last looked, and is now empty and on another device.
If an empty disk has replaced the old one, that lasts until its first table or a restart.

What is left is a mount point that was empty whenever this coordinator looked or that has stray folders in it, a bind mount within one file system, and a disk that is mounted at a single table's folder. Take two histories: in one the importer is removed while
the coordinator is down, and in the other its disk is unmounted. The coordinator finds the same empty folder in both, and in the first the files must go. No record could part them:

| option | why not |
|---|---|
| A marker in the folder | The catalog is read-only. |
| Note in the ledger which tables there have imported files | Removing a folder is the only way to drop such a table, so each removal would keep its source's files for good. |
| Note the device in the ledger | Its number differs between machines, and between boots. |

**Workaround.** Mount it before any coordinator starts, or set `gc.enabled = false` on the table whose files are imported.

**Test.** `tests/known_issues/test_files.py::test_an_importer_in_a_folder_of_tables_that_is_not_mounted_keeps_its_files`. For what is fixed:
`tests/test_unreadable_tables.py::test_a_folder_of_tables_that_is_left_as_an_empty_mount_point_stops_deletion`
