# A Trino client was told FAILED, and its `INSERT` then took effect
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** One request for the first link was slow, and its repeat was refused by another coordinator.

**Cause.** A refusal left the statement held, and did not look for other requests that were starting it.

**Fix.** A refusal withdraws the statement as a cancel does, and keeps its error there for any repeat. If another request has left its mark,
the query is forestalled in the ledger with that error. Siblings: an error of one request for a page, or a count that the store had lost,
was reported as the failure of a complete write; a damaged statement, as the failure of one that might have started. Those are now errors of
the request.

**Cost.** A withdrawn statement is rewritten in the store, not deleted. An earlier release takes it for damaged, and does not start it.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_write_that_has_failed_for_trinos_client_is_not_started_by_another_request`
