# On a REST catalog, restoring etcd and the store from a backup without `holdfast adopt` can run a statement without rows a second time
Kind: outcome. State: open.

**Found by** a review of [its sibling](writes-receipt-is-erased.md).

**Showed.** The ledger and the store are restored in place, together, to a time when the statement ran. Since then it had been completed and undone: a new table was purged, a new view dropped or
renamed, a new schema dropped, a dropped schema created again, or a rename reversed. Or a view's new version has been replaced and expired. Or, in format version 1, the write was rolled back, or was the
table's first and has been replaced, and then its tag, token and snapshot were removed. The statement is then made again, or ends as failed or cancelled.
Conversely, a `CREATE TABLE` that had failed since is reported as complete if its catalog refused the purge, and its folder has not been collected.

**Cause.** The ledger, the store and the catalog all look as they would if the cluster had merely been restarted before the statement's commit.

**Fix.** In part. A `CREATE TABLE` and a write to a table of format version 1 have [a ticket](../tickets-of-writes.md) in their table's storage, and end with `COMMIT_UNKNOWN` if it is gone.
Those are the statements that run long enough to be in most backups. SeaweedFS's catalog gets no tickets.

Views, schemas, drops and renames have no folder, and are live only for the moment of their commit, or while their catalog is down. Take two histories: in one all coordinators are killed before that commit, and in the other the statement is made and undone,
and the backup restored. The ledger, the store and the catalog's names are the same in both, and in the first the statement must be made (B1). Only a mark in the catalog could part them,
and [a rising number there](../tickets-of-writes.md#what-was-rejected) has no place that outlives a schema. `holdfast adopt` avoids all of it, and a warehouse has a record of each statement.

**Workaround.** Run `holdfast adopt` after every restore.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_restored_ledger_does_not_create_a_view_again_that_has_been_dropped`. For what is fixed: `tests/faults/test_undone_writes.py`
