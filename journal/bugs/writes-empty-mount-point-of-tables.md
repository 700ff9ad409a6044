# A table in a folder of tables loses its imported files if no coordinator has ever seen its disk mounted
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** An expiry of the table from which it had imported deleted those files.

**Cause.** An empty mount point lists as a catalog without tables.

**Fix.** In part. Each sweep and each check notes in the store on which mount each table is. One that is missing while another mount is in its place stops deletion for 30 days, whenever the coordinator has started.
That covers a mount point with stray folders, a bind mount and a disk at a single table's folder. A table that is removed from a disk that stays stops nothing.

| option | why not |
|---|---|
| A marker in the folder | The catalog is read-only. |
| Stop whenever a table that was seen has gone | Removing a folder is the only way to drop such a table, so each removal would stop all deletion. |
| Note the device, as each coordinator did in its memory | Its number differs between machines, and between boots. |
| Note the folder's inode | A folder that is deleted and made again would pass for a missing disk. |

What is left takes a disk that was never mounted while the cluster looked, that stays away for 30 days, or in whose place an empty disk of the same type is mounted. No engine can do better with the first: it finds the same
empty folder as if the table had never existed, and then the files must go. The other two look the same as a disk that has been retired.

**Precaution.** Set `gc.enabled = false` on a table whose files another table imports.

**Workaround.** Mount it before the first coordinator starts, or set `gc.enabled = false` on the table whose files are imported.

**Test.** `tests/known_issues/test_files.py::test_an_importer_in_a_folder_of_tables_that_is_not_mounted_keeps_its_files`. For what is fixed:
`tests/test_unreadable_tables.py::test_a_disk_is_missed_by_a_coordinator_that_has_started_without_it`,
`tests/test_unreadable_tables.py::test_a_folder_of_tables_that_is_left_as_an_empty_mount_point_stops_deletion`
