# A new coordinator that reached neither its peers nor the catalog answered a cancel with `COMMIT_UNKNOWN`
Kind: promise. State: fixed.

**Found by** a review of the promise W3.

**Showed.** A write had lost its owner. A peer that had outlived it could have made the cancel win, but the newcomer ended the write with an unknown outcome.

**Cause.** A peer that had not answered counted like none at all.

**Fix.** While such a peer's heartbeat is alive, the newcomer does not end the write as unknown. Its cancel [goes by the write's ticket](../../witness-and-tickets.md), and otherwise gets 503.

**Test.** `tests/faults/test_restored_writes.py::test_a_newcomer_that_reaches_neither_that_peer_nor_the_catalog_goes_by_the_ticket`
