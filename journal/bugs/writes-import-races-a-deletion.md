# An import that takes longer than the deletion delay loses the files that were dropped or expired meanwhile
Kind: loss. State: open.

**Found by** a review of [the deletion gate](../deletion-gate.md).

**Showed.** Another engine reads a table's files, the table is dropped, and the engine commits those files to a second table while the purge is on its way. The second table lacks them.

**Cause.** An importer announces nothing before its commit, and checks nothing after it. It is always another engine: Holdfast has no statement that imports or registers a file.

**Fix.** In part. The files of a `DROP` or an expiry [wait for an hour](../delayed-deletion.md), and the other tables are then checked again.

What is left takes an import that began before the statement and commits after the delay. There is no delay with a threshold of `0s`, on SeaweedFS, which deletes a table's folder as it forgets the table, and where only the catalog may delete.
No engine can do better: up to the deletion, all that it can see is the same whether or not an import is about to be committed.

**Precaution.** Set `gc.enabled = false` on a table whose files another table imports.

**Workaround.** Raise `--deletion-delay-seconds`, or set `gc.enabled = false` on the source until the import has ended.

**Test.** `tests/known_issues/test_files.py::test_files_that_are_imported_while_their_purge_is_on_its_way_stay`. For what is fixed:
`tests/test_delayed_deletion.py::test_files_that_are_imported_after_their_tables_drop_stay_and_the_others_go`,
`tests/test_delayed_deletion.py::test_files_that_are_imported_after_their_expiry_stay_and_the_others_go`,
`tests/test_shared_files.py::test_an_import_during_a_slow_check_of_the_other_tables_is_seen`
