# With vended credentials, a dropped table's files can stay for good if the storage or the coordinator fails just after the drop
Kind: promise. State: open.

**Found by** a review of [the fix for other catalogs](writes/writes-drop-forgets-its-files.md).

**Showed.** The table had an imported file, so Holdfast and not the catalog had to delete the others. The coordinator was killed as the catalog dropped the table, and they stayed.
A table that the catalog purges leaves only its outdated metadata files.

**Cause.** The credentials come with the table, and end with its name. So the collector has none for the folder.

**Fix.** Not made.

| option | why not |
|---|---|
| Delete the files first | The catalog may still refuse the drop, and the table then comes back without them. |
| Keep the credentials in the ledger | It would hold secrets, which expire within the hour. |
| Stage a table at that location, as a `CREATE` renews its own | Not tried. It needs the right to create tables and a schema that is still there, and some servers keep what is staged. |

**Workaround.** Delete the table's folder, if no other table has imported from it.

**Test.** `tests/known_issues/test_files.py::test_with_vended_credentials_a_dropped_tables_files_go_though_the_coordinator_dies`
