# One coordinator that the store refuses makes a stable one refuse sound queries for good
Kind: promise. State: open.

**Showed.** One of two peers had a stale key. The stable coordinator answered half of all submissions with 403 `PERMISSION_DENIED`, not
retryable. Clients with several addresses stop at that peer's first 403 too.

**Cause.** A listing gives `PERMISSION_DENIED` when it is the node that is refused. The peer still writes heartbeats, and
`coordinator/service/forward.rs` `forward` takes any final error as the answer.

**Fix.** Not tried yet. On such a failure, probe the store as workers do, and answer 503 if the node itself is refused. A probe now and then
is too late.

**Test.** `tests/known_issues/test_promises.py::test_a_peer_that_the_store_refuses_fails_no_submission_at_a_sound_coordinator`
