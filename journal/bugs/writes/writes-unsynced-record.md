# A write to a warehouse on a disk could be reported complete before its record would survive a power cut
Kind: loss. State: fixed.

**Showed.** Found by reading.

**Cause.** A record can be read between its link and the sync of its folder, and a successor believed it.

**Fix.** Whoever reads a new record syncs the folder first, as the folder ledger does.

**Cost.** One `fsync` for each look that finds a new record.

**Test.** `tests/faults/test_warehouse.py::test_a_record_on_a_disk_is_synced_before_it_is_believed`
