# A table that was still in its catalog, and whose folder had been deleted, stopped every deletion
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** Every expiry of any table failed, and named it.

**Cause.** Missing metadata counted as a disk that is not mounted. A REST server answers such a load with a 500, which counted as an outage.

**Fix.** A table has no files if its whole folder is gone from storage that is there: a bucket that answers, or a disk on which the folder's parent has other folders. The path is taken from the server's error, and looked at.
The only table in its parent still stops deletion, since an empty mount point looks the same. Holdfast [cannot drop](writes-unloadable-table-cannot-be-dropped.md) such a table through REST.

**Test.** `tests/test_unreadable_tables.py::test_a_table_whose_folder_has_been_deleted_stops_nothing_if_its_disk_is_there`
