# Two histories of a warehouse's log were joined in silence if a checkpoint lay beyond the seam
Kind: loss. State: fixed.

**Showed.** The last records were lost, and the cluster went on without them. Once they were put back without overwriting, a new coordinator answered
without a later `INSERT`'s rows.

**Cause.** A coordinator leaps to the last checkpoint, and compared records only from there on.

**Fix.** Such records begin where the log had ended, and [the ledger knows that place](writes-absent-warehouse.md). Whoever finds more looks there too. A log that goes on
without records gets a new position in the ledger for that. A ledger that has seen neither history [has to look everywhere](writes-two-histories-and-a-new-ledger.md). Sibling, which a tester
showed: a longer history that is put wholly in the other's place passed. The ledger now has a late record's token too.

**Cost.** At most two reads of the log, when it is longer than the ledger knew.

**Found by** a tester of operations.

**Test.** `tests/faults/test_restored_writes.py::test_records_that_were_given_up_and_come_back_are_not_joined_to_their_successors`,
`::test_a_longer_history_does_not_take_the_place_of_confirmed_writes`
