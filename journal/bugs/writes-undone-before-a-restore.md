# In a cluster without a warehouse, restoring etcd and the store without `holdfast adopt` can run a REST catalog's statement without rows a second time
Kind: outcome. State: open.

**Found by** a review of [its sibling](writes/writes-receipt-is-erased.md).

**Showed.** The ledger and the store are restored in place, together, to a time when the statement ran. Since then it had been completed and undone: a new table was purged, a new view dropped or
renamed, a new schema dropped, a dropped schema created again, or a rename reversed. Or a view's new version has been replaced and expired. Or, in format version 1, the write was rolled back, or was the
table's first and has been replaced, and then its tag, token and snapshot were removed. The statement is then made again, or ends as failed or cancelled.
Conversely, a `CREATE TABLE` that had failed since is reported as complete if its catalog refused the purge, and its folder has not been collected.

**Cause.** The ledger, the store and the catalog all look as they would if the cluster had merely been restarted before the statement's commit.

**Fix.** If the cluster has a warehouse, that is [the witness](../witness-and-tickets.md) of every statement's end. Without one, each write of rows has [a ticket](../tickets-of-writes.md) in its table's storage, and ends with `COMMIT_UNKNOWN` if that is gone.
SeaweedFS's catalog gets no tickets.

What is left takes an undeclared restore, to the moment of a commit on a view, a schema or a name, and a cluster that has no warehouse, or one that was down or was restored too. Take two histories: in one all coordinators are killed before
that commit, and in the other the statement is made and undone, and the backup restored. The ledger, the store and the catalog's names are the same in both, and in the first the statement must be made (B1).
Only a mark in the catalog could part them, and [a rising number there](../tickets-of-writes.md#what-was-rejected) has no place that outlives a schema.

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Run `holdfast adopt` after every restore, or give the cluster a warehouse that is not restored with its ledger.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_restored_ledger_does_not_create_a_view_again_that_has_been_dropped`. For what is fixed: `tests/faults/test_witness.py` and `tests/faults/test_undone_writes.py`
