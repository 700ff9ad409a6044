# An expiry did not wait for the submissions of a coordinator that was cut off or draining
Kind: promise. State: fixed.

**Found by** an independent check of clients' records.

**Showed.** A query was accepted, and then failed with `SNAPSHOT_GONE`.

**Cause.** Only active peers of the same version were asked, and a call that failed counted as answered.

**Fix.** Every known coordinator is asked until it answers or has exited, for up to 30 s. One whose machine has just vanished costs that long.

**Test.** `tests/faults/test_deletion_faults.py::test_an_expiry_waits_for_the_submission_of_a_coordinator_that_it_cannot_reach_at_first`
