# A table that imports or registers files just as they are being deleted is left without them
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** Another engine reads a table's files, the table is dropped, and the engine commits those files to a second table while the purge is on its way. The second table lacks them.

**Cause.** An importer announces nothing before its commit, and checks nothing after it. It is always another engine: Holdfast has no statement that imports or registers a file.

**Fix.** In part. A check of the other tables that takes over three seconds is repeated, so that reading all their manifests no longer widens the gap. No deleter can close it: up to the deletion, all that it can see is the same
whether or not an import is about to be committed. Only a delay would help, which a warehouse's `DROP` has. An expiry promises that its files are gone when it ends.

**Workaround.** Set `gc.enabled = false` on the source until the import has ended.

**Test.** `tests/known_issues/test_files.py::test_files_that_are_imported_while_their_purge_is_on_its_way_stay`. For what is fixed:
`tests/test_shared_files.py::test_an_import_during_a_slow_check_of_the_other_tables_is_seen`
