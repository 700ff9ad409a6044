# A coordinator with a notice can exit in the middle of a large page, which fails Trino's Python client on a slow link
Kind: promise. State: fixed.

**Found by** an independent test of clients.

**Showed.** That client repeats a request that got no answer, but not one that got half.

**Cause.** Open answers get 2 s, however much of the notice is left.

**Fix.** An answer that is waiting for its client may take the rest of the notice. Every other connection still gets 2 s.

**Cost.** A client that has stopped reading keeps a draining coordinator for up to a minute.

**Test.** `tests/faults/test_last_moments.py::test_a_coordinator_with_a_long_notice_finishes_sending_a_page_and_waits_for_nothing_else`.
