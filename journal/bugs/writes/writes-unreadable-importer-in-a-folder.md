# A table in a folder of tables loses its imported files if it was moved there, or is damaged or denied
Kind: loss. State: fixed.

**Found by** a review of the deletion gate.

**Showed.** An expiry of the table from which it had imported deleted those files.

**Cause.** The gate takes a table whose location is not its folder for a copy, and what it cannot read in a folder for no table.

**Fix.** A moved table is followed as a query would read it, so a copy still keeps nothing of its original. If the metadata file is damaged, or two could be current, every list and manifest in the
table's folder is followed instead, with its latest readable metadata files, and nothing is held up. A damaged manifest or a denial stops deletion and is named, as in any catalog. So does a link that leads nowhere, and a root that has gone since the coordinator started.
`lost+found` is no table. A root that is [an empty mount point](../writes-empty-mount-point-of-tables.md) whenever the cluster looks still passes for a catalog without tables.

**Test.** `tests/test_unreadable_tables.py::test_an_importer_in_a_folder_of_tables_keeps_its_files_and_stops_nothing`, and the three after it
