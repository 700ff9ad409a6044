# Python's `attach` called its error `retryable`, though the query was a write that could commit
Kind: outcome. State: fixed.

**Found by** a reviewer of the earlier fixes.

**Showed.** A client that had given up on an `INSERT` attached to it, as it was told to, while the ledger was still away. `retryable` means that the SQL may be run again.

**Cause.** A query whose status had not been read yet was taken for a read.

**Fix.** It is taken for a write.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_client_that_gives_up_names_its_write_and_invites_no_second_run`
