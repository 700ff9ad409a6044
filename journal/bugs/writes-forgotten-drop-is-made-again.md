# After a restore, a `DROP` that the backup lacks is made again if it is sent again, on whichever table has the name by then
Kind: outcome. State: open.

**Found by** a review of [the fix for writes of rows](writes-backup-forgets-an-id.md).

**Showed.** After a backup, a table is dropped and another is created under its name. The backup is restored, a client repeats the `DROP` under its id, and the new table goes (A1).
The same holds for renames, views and schemas, and for a write of rows whose table has been renamed or whose snapshot has expired since.

**Cause.** A repeat is recognized by a snapshot of the table that it names. These statements have none.

**Fix.** None is possible through REST: the catalog is the same whether this request dropped the first table or another did. A warehouse's log has a record of each statement, which could bear the fingerprint.
That is not built. It takes an index of all records since the backup began, and the ledger does not know when that was.

**Workaround.** After a restore, look at the catalog before you repeat such a statement.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_drop_that_a_backup_lacks_is_not_made_again_under_its_id`
