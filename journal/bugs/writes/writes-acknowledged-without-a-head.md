# A write to a warehouse was acknowledged without its head, if the storage failed for a moment
Kind: loss. State: fixed.

**Found by** a review of [the heads](../../warehouse-heads.md).

**Showed.** The write is `complete`, and no head names it. By reading: if it was made after a restore, and the lost records are then put back, another cluster can miss the fork.

**Cause.** A failure to write the head was only logged.

**Fix.** The commit is tried again until the head is there. A first fix still said `complete` after `--stall-seconds`, if the storage denied the head, or if a restored ledger found the write.
Each of those left the same loss open, so they now wait too, and end with `COMMIT_UNKNOWN`. A warehouse without any head gets one before the record is offered, so a policy that allows only records fails the write cleanly.

**Test.** `tests/faults/test_warehouse.py::test_no_write_is_acknowledged_without_its_head`, `::test_a_restored_ledger_acknowledges_no_write_that_lacks_its_head`
