# A write to a warehouse was acknowledged without its head, if the storage failed for a moment
Kind: loss. State: fixed.

**Found by** a review of [the heads](../warehouse-heads.md).

**Showed.** The write is `complete`, and no head names it. By reading: if it was made after a restore, and the lost records are then put back, another cluster can miss the fork.

**Cause.** A failure to write the head was only logged.

**Fix.** The commit is tried again until the head is there. The write has been made by then, so after `--stall-seconds`, or if the storage denies the head, it still ends `complete`.

**Test.** `tests/faults/test_warehouse.py::test_a_write_waits_for_its_head_until_it_is_overdue`
