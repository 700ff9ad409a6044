# A warehouse whose disk was not mounted was taken for a new one
Kind: loss. State: fixed.

**Showed.** An `INSERT` that had been committed failed, and its files were deleted once the disk was back. `SHOW TABLES` gave no rows, and a `CREATE TABLE` was
`complete`, and gone with the mount.

**Cause.** Only a running coordinator knew that the log had ever had a record.

**Fix.** The ledger keeps the highest position that any coordinator has seen, by the catalog's name, before a verdict or a row comes of it. A coordinator
that finds fewer records refuses the warehouse, until they are back or an operator gives them up with a file in it. So a restored warehouse is noticed too.
Every look asks, and the file covers that one loss: a tester showed that an idle coordinator, and a later loss, got past a first fix.
A warehouse that no coordinator of this ledger has seen a record of [cannot be told from a new one](writes-new-ledger-without-the-mount.md).

**Cost.** Two reads of the ledger for each look at a warehouse, and a write for each record that a coordinator finds, under the new key `warehouse/`. To empty a warehouse, or to give its name to another, takes that file.

[`holdfast init`](../../warehouse-heads.md) has since taken the place of that file.

**Found by** a tester of operations.

**Test.** `tests/faults/test_restored_writes.py::test_a_warehouse_that_is_absent_is_waited_for`, and those after it
