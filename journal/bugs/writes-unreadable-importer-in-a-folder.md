# A table in a folder of tables loses its imported files if it was moved there, or is damaged or denied
Kind: loss. State: open.

**Found by** a review of the deletion gate.

**Showed.** An expiry of the table from which it had imported deleted those files.

**Cause.** The gate takes a table whose location is not its folder for a copy, and what it cannot read in a folder for no table.

**Fix.** None yet, and none was tried. To fail instead would let any damaged folder, which no statement can drop, stop all deletions. A moved table needs its paths outside its old location followed.

**Workaround.** Set `gc.enabled = false` on the table whose files are imported.

**Test.** `tests/known_issues/test_importers.py::test_an_importer_in_a_folder_of_tables_keeps_its_files`
