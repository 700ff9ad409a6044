# If a warehouse's lost records are put back, a cluster that had seen them can miss what another cluster wrote meanwhile
Kind: loss. State: fixed.

**Found by** the fixer of [its sibling](writes-two-histories-and-a-new-ledger.md).

**Showed.** The last records are lost, and a cluster with another ledger makes an `INSERT` without them. They are put back without overwriting. The first cluster, which has
not looked in between, then answers without that `INSERT`'s rows. The cluster that made it, and any new one, get `CORRUPT_FILE`.

**Cause.** The log ends in the very record that the first ledger knows, and those before it are not read again.

**Fix.** Each history leaves a head, an empty object that is named for its last record, and every look checks all heads ([the design](../../warehouse-heads.md)).
We had thought that each statement would have to go through the whole log. A history that only earlier releases wrote has no head.

**Cost.** One more write and one removal for each commit, side by side.

**Test.** `tests/faults/test_restored_writes.py::test_a_ledger_that_has_seen_one_history_of_a_warehouse_does_not_miss_the_write_of_another`
