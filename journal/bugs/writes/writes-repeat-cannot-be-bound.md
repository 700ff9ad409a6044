# After a restore, a write that had been made was refused when it was sent again, if its source had been dropped
Kind: outcome. State: fixed.

**Found by** an independent test of [the index of requests](../../fingerprints-of-requests.md#in-a-warehouse).

**Showed.** A job created a table, inserted its rows into another, and dropped it. Sent again after a restore, the `CREATE` was rightly skipped, and the `INSERT` got `TABLE_NOT_FOUND` though it had been made (W2).

**Cause.** The catalog was asked about the request only once the statement's tables had been resolved.

**Fix.** Before a write is refused for anything but its rights, its catalog is asked whether it knows the request.

**Cost.** One more look at the catalog for each write that is refused.

**Test.** `tests/faults/test_restores.py::test_no_statement_that_the_backup_lacks_is_made_again_in_a_warehouse`
