# After a restore, a write by Trino's protocol that had been made was audited as cancelled, or made again
Kind: outcome. State: fixed.

**Found by** an independent test of restores.

**Showed.** The backup had the write's object in `statements/`, and nothing else of it. The audit log and the history said `cancelled`. A client that asked for its first link again had it run a second time.

**Cause.** "Not in the ledger" was taken for "never started".

**Fix.** Such a statement bears its [timeline](../../timelines.md). On another it never starts, and fails with `COMMIT_UNKNOWN`.

**Test.** `tests/faults/test_restores.py::test_a_forgotten_write_by_trinos_protocol_is_neither_made_again_nor_called_cancelled`
