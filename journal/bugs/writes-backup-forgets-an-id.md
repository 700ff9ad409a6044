# After a restore, an `INSERT` that the backup lacks runs twice if it is sent again under its id
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** An `INSERT` completes after a backup of the ledger and the store has begun. The backup is restored and adopted, and a client repeats its request. The table has the rows twice (A1).

**Cause.** Only the ledger and the store say which ids have been used. The table is newer than both.

**Fix.** Not tried. After `holdfast adopt`, a commit could look for its id in the `holdfast.query-id` of the table's snapshots. But an id may rightly be used again after
`--tombstone-days` or by another cluster, and snapshots expire.

**Workaround.** After a restore, look for the id in the `holdfast.query-id` of the table's snapshots before you repeat a write.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_an_insert_that_a_backup_lacks_is_not_made_again_under_its_id`
