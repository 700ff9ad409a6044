# A write that a Trino client cancels just as it starts could have two lines in the audit log
Kind: promise. State: fixed.

**Found by** a tester of the scheduler's fixes.

**Showed.** Once in 6,216 queries under faults. Both say `cancelled`, and nothing is written.

**Cause.** The cancel sees no mark of a start, and records a statement that never became a query. Then the mark lands, so the next request shuts the write out
in the ledger, which makes a query of it.

**Fix.** The first request to look for marks stores what it saw, by a conditional put, and all others go by that. If the store refuses that put, two lines are still possible.

**Test.** `tests/test_audit.py::test_a_write_that_trinos_client_cancels_as_it_starts_has_one_line`
