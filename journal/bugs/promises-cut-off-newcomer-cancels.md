# A new coordinator that reached neither its peers nor the catalog answered a cancel with `COMMIT_UNKNOWN`
Kind: promise. State: fixed.

**Found by** a review of the promise W3.

**Showed.** A write had lost its owner. A peer that had outlived it could have made the cancel win, but the newcomer ended the write with an unknown outcome.

**Cause.** A peer that had not answered counted like none at all.

**Fix.** While such a peer's heartbeat is alive, the newcomer does not end the write. Its cancel [says that it is too late](writes-too-late-and-then-cancelled.md).

**Test.** `tests/faults/test_restored_writes.py::test_a_newcomer_that_reaches_neither_that_peer_nor_the_catalog_says_too_late_for_both`
