# A write whose cancel was recorded was made, if its owner had only been slow
Kind: promise. State: fixed.

**Found by** an independent test of [tickets and the witness](../../witness-and-tickets.md).

**Showed.** A `DELETE` waits for a worker. Its owner is frozen, its warehouse's bucket is down, and a new coordinator answers a cancel with 503 and "the cancel is recorded". The owner wakes, and deletes the rows.
A client that cancels once and does not read the answer cannot know.

**Cause.** Only a takeover looked for a recorded cancel.

**Fix.** The owner also looks for one before it logs that the write is prepared, which costs each write of rows one read of the ledger. A cancel that is recorded between that look and the entry comes too late, and asking again says so.

**Test.** `tests/faults/test_cancel_after_restart.py::test_a_recorded_cancel_ends_a_write_whose_owner_was_only_frozen`
