# If a warehouse's lost records are put back among later ones, a ledger that has seen neither can miss a write
Kind: loss. State: open.

**Found by** a review of the fixed entries.

**Showed.** The last records are lost, and an `INSERT` is made without them. They are put back without overwriting, and reach beyond a checkpoint. A cluster with a new ledger
then answers without that `INSERT`'s rows, and with no error.

**Cause.** A coordinator leaps to the last checkpoint, and does not read the records before it.

**Fix.** Tried: [the ledger says where to look](writes-two-histories-across-a-checkpoint.md), which needs one that has seen the log. Not tried: a ledger's first look could read every record,
which is a request for each write that the warehouse has ever had, before its first statement.

**Test.** `tests/known_issues/test_restores.py::test_a_new_ledger_does_not_join_two_histories_of_a_warehouse`
