# In a cluster without a warehouse, a `DROP` through REST that a restored backup lacks is made again if it is sent again
Kind: outcome. State: open.

**Found by** a review of [the fix for writes of rows](writes/writes-backup-forgets-an-id.md).

**Showed.** After a backup, a table is dropped and another is created under its name. The backup is restored, a client repeats the `DROP` under its id, and the new table goes (A1).
The same holds for renames, views and schemas, and for a write of rows whose table has been renamed or whose snapshot has expired since.

**Cause.** A repeat was recognized only by a snapshot of the table that it names. These statements have none.

**Fix.** A warehouse has [an index of requests](../fingerprints-of-requests.md#in-a-warehouse), which covers every statement. It is also [the witness](../witness-and-tickets.md) of the REST catalogs beside it.

What is left takes a restore, a repeat, and a cluster that has no warehouse, or one that was down or was restored too. The REST catalog is then the only thing that has not gone back, and it is the same whether this request dropped
the first table or another did. An index there could only be in the properties of tables and schemas, which these very statements remove. To wait for a witness that is down would stop every write to a catalog that is up.

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Give the cluster a warehouse that is not restored with its ledger, even an empty one. Otherwise, after a restore, look at the catalog before you repeat such a statement.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_drop_that_a_backup_lacks_is_not_made_again_through_rest`. For what is fixed: `tests/faults/test_witness.py`,
`tests/faults/test_restores.py::test_no_statement_that_the_backup_lacks_is_made_again_in_a_warehouse`, and the two tests after it
