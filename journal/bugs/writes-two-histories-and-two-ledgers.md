# If a warehouse's lost records are put back, a cluster that had seen them can miss what another cluster wrote meanwhile
Kind: loss. State: open.

**Found by** the fixer of [its sibling](writes-two-histories-and-a-new-ledger.md).

**Showed.** The last records are lost, and a cluster with another ledger makes an `INSERT` without them. They are put back without overwriting. The first cluster, which has
not looked in between, then answers without that `INSERT`'s rows. The cluster that made it, and any new one, get `CORRUPT_FILE`.

**Cause.** The log ends in the very record that the first ledger knows, and those before it are not read again.

**Fix.** Tried: reading every record that the ledger has not seen, which mends all other ledgers. For this one, nothing differs but a record that it has checked before. A check at each
start would not do, since the same happens under a coordinator that runs. Each statement would have to go through the whole log, which grows with every write.

**Test.** `tests/known_issues/test_restores.py::test_a_ledger_that_has_seen_one_history_of_a_warehouse_does_not_miss_the_write_of_another`
