# On a REST catalog, restoring etcd and the store from a backup without `holdfast adopt` can run a statement a second time
Kind: outcome. State: open.

**Found by** a review of [its sibling](writes-receipt-is-erased.md).

**Showed.** The ledger and the store are restored in place, together, to a time when the statement ran. Since then it had been completed and undone: a new table was purged, a new view dropped or
renamed, a new schema dropped, a dropped schema created again, or a rename reversed. Or a view's new version has been replaced and expired. Or, in format version 1, the write was rolled back, or was the
table's first and has been replaced, and then its tag, token and snapshot were removed. The statement is then made again, or ends as failed or cancelled.
Conversely, a `CREATE TABLE` that had failed since is reported as complete if its catalog refused the purge, and its folder has not been collected.

**Cause.** The ledger, the store and the catalog all look as they would if the cluster had merely been restarted before the statement's commit.

**Fix.** None is possible for names. Take two histories: in one all coordinators are killed before the commit, and in the other the statement is made and undone, and the backup restored. The ledger, the store and the
catalog's names are the same in both, and in the first the statement must be made (B1). Only a mark in the catalog that outlives the undoing could part them. REST has no place for one: a table's or a schema's
properties go with it, and no request changes a name and sets another object's property at once. Version 1 alone could be mended, by
recording the metadata file at planning and reading the metadata log back to it. That is not built. `holdfast adopt` avoids all of it, and a warehouse has a record of each statement.

**Workaround.** Run `holdfast adopt` after every restore.

**Test.** `tests/known_issues/test_writes.py::test_a_restored_ledger_does_not_create_a_table_again_that_has_been_purged`
