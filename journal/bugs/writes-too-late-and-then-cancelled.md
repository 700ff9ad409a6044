# A cancel said that it was too late, and the next one cancelled the write
Kind: outcome. State: fixed.

**Found by** the harsh check.

**Showed.** Trino's protocol answered 409 `TOO_LATE_TO_CANCEL`, and ten seconds later the write was `cancelled` (W3).

**Cause.** A coordinator that has started since a write was accepted, and hears from neither its catalog nor a peer, [cannot rule out that it was committed](writes-cancel-after-a-restart.md). It says "too late", but nothing recorded that.

**Fix.** The first cancel of a write that is not prepared creates a key in the ledger, which says whether it was in time. Later ones follow it. An entry in the log would fence the owner, and to answer 503 would break A12.

**Cost.** One more write and read of the ledger for each cancel of a write. After "too late" the write runs to its end, or to one of its limits.

**Test.** `tests/faults/test_restored_writes.py::test_no_later_cancel_wins_once_one_was_too_late`
