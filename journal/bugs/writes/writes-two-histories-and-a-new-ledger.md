# If a warehouse's lost records were put back among later ones, a ledger that had seen neither missed a write
Kind: loss. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** The last records were lost, and an `INSERT` was made without them. They were put back without overwriting, and reached beyond a checkpoint. A cluster with a new ledger
then answered without that `INSERT`'s rows, and with no error. So did one whose ledger was restored to before the histories parted.

**Cause.** A coordinator leaps to the last checkpoint. Of the records before it, it looked only at [the one after the ledger's position](writes-two-histories-across-a-checkpoint.md).

**Fix.** It reads every record between the ledger's position and the checkpoint, and holds each against the one before it. The position rises after each 1,024, so the work
outlasts a cancel or a restart. Those who wait for a check share its failure: a tester of the fix found that each repeated it, so that a crowd got no answer. What is left: [a mix among records that the ledger has seen](writes-two-histories-and-two-ledgers.md).

**Cost.** A ledger that is new to a warehouse, or that gives up records, makes a request for each write that the warehouse has had, 16 at a time. Statements on that catalog wait for it:
at 20 ms a request, two minutes for 100,000 writes. Measured on a busy machine: 90 s for 8,000 at 60 ms, and 7 s for 100,000 on a disk. An upgrade from a release that kept no position
pays it once too. An old record that is missing or damaged is then refused, though a checkpoint follows it, until it is restored.

Since [heads](../../warehouse-heads.md), only a log without any is read whole, in one go.

**Test.** `tests/faults/test_restored_writes.py::test_a_ledger_that_has_seen_neither_history_of_a_warehouse_does_not_join_them`,
`crates/catalog/src/metastore/warehouse/tests/damage.rs::each_record_that_the_ledger_has_not_seen_is_checked_once`, `crates/catalog/src/metastore/warehouse/log.rs::those_who_wait_for_a_check_share_its_failure`
