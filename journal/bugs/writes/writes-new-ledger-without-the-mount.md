# If a ledger's first coordinator lacks a warehouse's mount, it begins a new warehouse on its own disk
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** Its writes are `complete`, and are hidden once the disk is mounted. The real warehouse is untouched, but is refused until an operator gives those writes up. It takes a new ledger,
or one of a release before 0.2.0, on which no coordinator with the mount has started.

**Cause.** An empty folder is a new warehouse.

**Fix.** Only `holdfast init` writes a log's first record, and a folder without one is unavailable ([the design](../../warehouse-heads.md)). Tried before:
[every coordinator tells the ledger when it starts](writes-first-look-without-the-mount.md), which needs one that has the mount.

**Cost.** One command for each new warehouse. `up` runs it where it makes the folder itself.

**Test.** `tests/faults/test_restored_writes.py::test_the_first_coordinator_of_a_ledger_confirms_no_write_to_a_warehouse_that_is_not_mounted`
