# Through REST, a dropped table's files stayed for good if the storage or the coordinator failed just after the drop
Kind: promise. State: fixed.

**Found by** an independent test of plain use.

**Showed.** The table had an imported file, so Holdfast and not the catalog had to delete the others. The `DROP` was complete, and they stayed.

**Cause.** Only the memory of that one try knew which files they were.

**Fix.** They [are listed in the table's folder](../../tombstones-of-tables.md) before the catalog is asked, and the collector finishes the work. [With vended credentials it cannot](../writes-vended-drop-leaves-files.md).

**Test.** `tests/test_shared_files.py::test_the_files_of_a_table_that_its_catalog_has_forgotten_go_though_the_coordinator_dies`
