# A warehouse that was backed up while a table was written restored to a table that could not be read
Kind: loss. State: fixed.

**Found by** an independent test of backups.

**Showed.** The tables were copied before `_catalog/`, with one commit in between. `holdfast init --accept-loss` passed the restored warehouse, and every query of the table gave `SNAPSHOT_GONE`.

**Cause.** The latest record pointed to a metadata file that the copy lacked. Only the chain of records was checked, and the manual gave no order for the copy.

**Fix.** `--accept-loss` checks each table, points it to the nearest version that is there, and names the latest snapshot that has all its files. The manual gives the order. A copy can still [lack every version](writes-metadata-files-go-by-count.md).

**Test.** `tests/faults/test_deletion_faults.py::test_a_warehouse_that_was_copied_while_it_was_written_is_readable_once_the_loss_is_accepted`
