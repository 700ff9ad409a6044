# After a restore, a write by Trino's protocol that had been made was called cancelled if the backup lacked it
Kind: outcome. State: fixed.

**Found by** an independent test of restores.

**Showed.** A client that had lost the answer to its first link asked again, and got `USER_CANCELED`. A `DELETE` of that link got 204, even if the backup had the statement.

**Cause.** [The earlier fix](cluster-restore-calls-a-write-cancelled.md) read the timeline from the held statement, which a backup usually lacks. A cancel took any statement that will never start for one that never has.

**Fix.** The link bears the timeline too. On another it gives `COMMIT_UNKNOWN`, and a cancel is too late.

**Test.** `tests/faults/test_restores.py::test_a_made_write_by_trinos_protocol_is_not_cancelled_after_a_restore`
