# One coordinator that the store refuses makes a stable one refuse sound queries for good
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** One of two peers had a stale key. The stable coordinator answered half of all submissions with 403 `PERMISSION_DENIED`, not
retryable. Clients with several addresses stop at that peer's first 403 too.

**Cause.** A listing gives `PERMISSION_DENIED` when it is the node that is refused. The peer still writes heartbeats, and
`coordinator/service/submissions/forward.rs` `forward` takes any final error as the answer.

**Fix.** A coordinator that is about to say `PERMISSION_DENIED` first reads the store's marker, and says 503 if that is refused too. A
stable one also tries for itself whatever a peer has denied, which covers a peer that is refused only by the tables' bucket.

**Cost.** A statement that is denied costs a read of the store, for 2 s at most, and is planned twice behind a stable coordinator.

**Test.** `tests/faults/test_silent_coordinators.py::test_a_coordinator_that_the_store_refuses_fails_no_submission_for_good`
