# A query that only reads can get 503, then 429 from another coordinator, and run all the same
Kind: promise. State: open.

**Showed.** The first coordinator's write to the ledger was held up, and it could not reach its peer. The peer, whose queue was full, answered
the repeat with 429. That costs the work for a result that nobody reads. [Writes](known-16-refused-elsewhere-and-then-run.md) are safe.

**Cause.** A read is not announced in the ledger. Its doubt is only told to the peers that answer.

**Fix.** Announcing every read would close it, at the price of two more writes to the ledger for each dashboard, one before its answer. To try
instead: before a 429, ask every peer with a heartbeat whether it has the id in doubt, and say 503 if one is silent.

**Test.** `tests/known_issues/test_ledger.py::test_no_429_follows_the_503_of_a_coordinator_that_cannot_tell_its_peer`
