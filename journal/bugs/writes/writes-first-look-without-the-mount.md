# In an upgrade, a coordinator without a warehouse's mount confirmed writes to its own disk, though a sound one was running
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** Its `CREATE SCHEMA` was `complete`, and no other coordinator saw it. From then on the real warehouse was refused, with the advice to restore it.

**Cause.** [The ledger learned of a warehouse's records](writes-absent-warehouse.md) only from a statement, and earlier releases tell it nothing.

**Fix.** Each coordinator looks at its warehouses when it starts, until they answer. The error names the other possible cause. What is left:
[the very first coordinator](writes-new-ledger-without-the-mount.md).

**Cost.** One reading of each warehouse's log at a start, in the background. A new ledger whose first coordinator has the URL of another warehouse takes that for the right one, though no statement
has run, and then refuses its own until the file that the error names is created.

**Test.** `tests/faults/test_restored_writes.py::test_a_new_ledger_learns_of_a_warehouse_before_any_statement`
