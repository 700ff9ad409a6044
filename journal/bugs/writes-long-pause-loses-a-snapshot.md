# A coordinator that is paused for over a minute while it plans can accept a query whose files an expiry has deleted
Kind: promise. State: open.

**Found by** an independent test of [submissions and deletions](../submissions-and-deletions.md).

**Showed.** The query got 201, and then the retryable `SNAPSHOT_GONE`.

**Cause.** Once its heartbeat is removed, a deleter no longer notes that it has not reached that coordinator.

**Fix.** Not tried. It could plan again after such a gap in its own heartbeats.

**Workaround.** Send the query again.

**Test.** `tests/known_issues/test_overtaken_by_expiry.py`
