# A table in a folder of tables loses its imported files if that folder's disk is not mounted on the coordinator
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** An expiry of the table from which it had imported deleted those files.

**Cause.** An empty mount point lists as a catalog without tables.

**Fix.** In part: [a root that has gone since the coordinator started](writes-unreadable-importer-in-a-folder.md) stops deletion. An empty one cannot, since a new cluster's is empty too, and Holdfast may put no marker in a read-only catalog.
Not tried: to remember in the ledger which tables there have imported files.

**Workaround.** Mount it on every coordinator, or set `gc.enabled = false` on the table whose files are imported.

**Test.** `tests/known_issues/test_files.py::test_an_importer_in_a_folder_of_tables_that_is_not_mounted_keeps_its_files`
