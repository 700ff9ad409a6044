# A table that was still in its catalog, and whose folder had been deleted, stopped every deletion
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** Every expiry of any table failed, and named it.

**Cause.** Missing metadata counted as a disk that is not mounted. A REST server answers such a load with a 500, which counted as an outage.

**Fix.** A table has no files if its whole folder is gone from storage that is there: a bucket that answers, or a disk on which the deleter's own table lies beside it. The path is taken from the server's error, and looked at.
Elsewhere on a disk it still stops deletion. The first rule took any sibling for proof, and a tester lost files by it: through a link, and by a `CREATE TABLE` beneath the empty mount point. Holdfast [cannot drop](../writes-unloadable-table-cannot-be-dropped.md) such a table through REST.

**Test.** `tests/test_unreadable_tables.py::test_a_table_without_its_folder_counts_as_deleted_only_beside_the_deleter`
