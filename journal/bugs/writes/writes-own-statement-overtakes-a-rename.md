# Through REST a `RENAME` in doubt ended with `COMMIT_UNKNOWN` if the cluster's own next statement moved or dropped its table
Kind: promise. State: fixed.

**Found by** the recorded check.

**Showed.** Twice in ten minutes of a harsh run. No row was touched.

**Cause.** [A rename leaves no receipt](../writes-overtaken-rename-is-unknown.md), so only where its table is tells what became of it.

**Fix.** On every server a `RENAME` takes [the ledger's locks](writes-seaweedfs-statements-race.md) on both its names, and a `DROP` or `RENAME` of either waits until it has ended.

**Cost.** Two more writes and three reads of the ledger for each `DROP` and `RENAME` through REST. One waits while a rival is in doubt, and may fail with `CATALOG_UNAVAILABLE` for that.

**Test.** `tests/faults/test_rest_commits.py::test_no_statement_of_the_cluster_overtakes_a_rename_that_is_in_doubt`
