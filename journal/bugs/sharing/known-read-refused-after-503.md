# A query that only reads could get 503, then 429 from another coordinator, and run all the same
Kind: promise. State: fixed.

**Showed.** The first coordinator's write to the ledger was held up, and it could not reach its peer. The peer, whose queue was full, answered
the repeat with 429. That cost the work for a result that nobody read. [Writes](../writes/known-16-refused-elsewhere-and-then-run.md) were safe.

**Cause.** A read is not announced in the ledger. Its doubt was only told to the peers that answered.

**Fix.** Before a 429 a coordinator asks each peer with a heartbeat whether it may yet accept the id, and then reads the ledger again. It says 503 if one
may, or is silent. A peer whose heartbeat has stopped and whose port is closed has exited, and is not waited for: what it had sent to etcd is taken to have
ended with its connection. Announcing every read would need no such assumption, but would cost each dashboard two more writes, one before its answer.

**Cost.** A 429 takes two more reads of the ledger and a call to each peer, `may-accept`. Overload is answered with 503, after 0.4 to 2 s, while a peer is
frozen or cut off, for a minute after one has vanished, and while one of an earlier release runs.

**Test.** `tests/faults/test_slow_ledger.py::test_no_429_follows_the_503_of_a_coordinator_that_cannot_tell_its_peer`
