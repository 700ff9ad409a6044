# Failed writes by Trino's protocol locked their user out for an hour
Kind: hang. State: fixed.

**Found by** an independent test of clients.

**Showed.** After 70 failed statements of 1 MB, a valid one got `QUERY_QUEUE_FULL`.

**Cause.** A statement counted as waiting until it was in the ledger. One that fails in planning never gets there.

**Fix.** One that has been withdrawn no longer counts.

**Cost.** The texts of failed writes stay in the store for an hour, like those of started ones, and no share bounds them.

**Test.** `tests/clients/test_patience.py::test_failed_writes_leave_room_for_the_next`.
