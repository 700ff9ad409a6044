# After a restore, a `DROP` through REST that the backup lacks is made again if it is sent again, on whichever table has the name by then
Kind: outcome. State: open.

**Found by** a review of [the fix for writes of rows](writes-backup-forgets-an-id.md).

**Showed.** After a backup, a table is dropped and another is created under its name. The backup is restored, a client repeats the `DROP` under its id, and the new table goes (A1).
The same holds for renames, views and schemas, and for a write of rows whose table has been renamed or whose snapshot has expired since.

**Cause.** A repeat was recognized only by a snapshot of the table that it names. These statements have none.

**Fix.** A warehouse now has [an index of requests](../fingerprints-of-requests.md#in-a-warehouse), which covers every statement.

Through REST, the catalog is the same whether this request dropped the first table or another did. An index would have to be kept in it, for as long as ids are. Its only places are the properties of tables and schemas,
which these very statements remove, and no request changes a name and sets a property at once. So an entry would not even say whether its statement was made.

**Workaround.** After a restore, look at the catalog before you repeat such a statement.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_drop_that_a_backup_lacks_is_not_made_again_through_rest`. For what is fixed:
`tests/faults/test_restores.py::test_no_statement_that_the_backup_lacks_is_made_again_in_a_warehouse`, and the two tests after it
