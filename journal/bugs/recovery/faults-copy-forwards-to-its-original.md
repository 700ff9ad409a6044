# A copy of a running cluster handed its first statements to the original
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** A snapshot of a running cluster was started beside it. For 1.4 s its stable coordinator forwarded statements to the original, so `DROP TABLE` in the copy
dropped the original's tables.

**Cause.** The copy's ledger has the last heartbeats of the original's coordinators, which are alive and have the same secret.

**Fix.** A forwarded statement names the coordinator that sends it, and is taken only if the receiver's own ledger has a heartbeat of that. Otherwise the sender accepts
it itself.

**Cost.** The call between coordinators has changed. The first one from a new peer may take a read of the ledger.

**Test.** `tests/faults/test_mistakes.py::test_a_copy_of_a_running_cluster_hands_no_statement_to_the_original`
