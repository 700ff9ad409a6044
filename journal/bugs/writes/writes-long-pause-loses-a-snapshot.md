# A coordinator that is paused for over a minute while it plans can accept a query whose files an expiry has deleted
Kind: promise. State: fixed.

**Found by** an independent test of [submissions and deletions](../../submissions-and-deletions.md).

**Showed.** The query got 201, and then the retryable `SNAPSHOT_GONE`.

**Cause.** Once its heartbeat is removed, a deleter no longer notes that it has not reached that coordinator.

**Fix.** A submission is planned again if its coordinator's heartbeats had a gap of over 9 s meanwhile. That also covers a deleter that has exited since, or that the coordinator has never heard of.

**Test.** `tests/faults/test_slow_submissions.py::test_a_submission_is_planned_again_after_a_long_pause`
