# A cancel said that it was too late, and the next one cancelled the write
Kind: outcome. State: fixed.

**Found by** the harsh check.

**Showed.** Trino's protocol answered 409 `TOO_LATE_TO_CANCEL`, and ten seconds later the write was `cancelled` (W3).

**Cause.** A coordinator that has started since a write was accepted, and hears from neither its catalog nor a peer, [cannot rule out that it was committed](../writes-cancel-after-a-restart.md). It says "too late", but nothing recorded that.

**Fix.** A cancel is too late only if [the write's ticket](../../witness-and-tickets.md) shows that a commit has begun, and a ticket never goes back. At first a key in the ledger bound later cancels to the first one's answer,
which [let a write run on that nobody had begun to commit](../writes-cancel-after-a-restart.md).

**Test.** `tests/faults/test_restored_writes.py::test_no_later_cancel_wins_once_one_was_too_late`
