# By Trino's protocol, a write fails with a retryable error if its coordinator has started while etcd is away
Kind: promise. State: open.

**Found by** the hour-long check, with seed 74001.

**Showed.** Two denied `INSERT`s reached such a coordinator, and failed with `LEDGER_UNAVAILABLE` within 6 s in place of their own error. Tried by hand, a valid `INSERT` fails so after 20 s, though it is promised to wait until etcd is back. Nothing is written.
A read gets 503 there, which stock clients repeat.

**Cause.** Read from `coordinator/src/trino/statement.rs`. To hold a statement takes the ledger's clock and timeline, which such a coordinator lacks. Only for a read is that error turned into a 503.
A final refusal also needs its line in the audit log, and fails with the log's error.

**Fix.** Not made. Both could be answered with 503, as nothing has been accepted.

**Workaround.** Send it again, or use a load balancer that checks `/v1/ready`, which fails on such a coordinator.

**Test.** `tests/known_issues/test_trino_outages.py::test_a_write_waits_at_a_coordinator_that_has_started_in_an_outage`
