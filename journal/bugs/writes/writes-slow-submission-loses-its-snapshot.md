# A statement that took over a minute to be accepted lost its snapshot to an expiry
Kind: promise. State: fixed.

**Found by** a review of [the deletion gate](../../deletion-gate.md).

**Showed.** A query pinned one table and waited for another's catalog. The first was replaced and expired meanwhile. The query was accepted, and failed with `SNAPSHOT_GONE` (U6).

**Cause.** The expiry gave up waiting for it, and told nobody.

**Fix.** [The submission learns of the expiry, and is planned again](../../submissions-and-deletions.md).

**Test.** `tests/faults/test_slow_submissions.py::test_a_submission_that_an_expiry_overtakes_is_planned_again`, and the next there
