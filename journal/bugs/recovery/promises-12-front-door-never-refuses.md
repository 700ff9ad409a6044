# A `--stable` coordinator answers 503 for ever to wrong SQL that takes over 5 s to plan
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A query named a column that does not exist, in a folder that took 6 s to list. Any other coordinator answered 400. The stable
one answered 503 `LEDGER_UNAVAILABLE` five times of five, which clients repeat.

**Cause.** `coordinator/service/submissions/forward.rs` `forward` gives up on a peer that is alive and planning, and plans the query itself. Since the
peer may yet accept it, `submit.rs` turns the refusal into a 503.

**Fix.** It still plans the query itself after 3 s, so that a peer which hangs delays no sound query. But if it would refuse, it waits for
that peer's answer, for as long as the peer is alive.

**Test.** `tests/faults/test_silent_coordinators.py::test_a_stable_coordinator_refuses_wrong_sql_that_its_peer_takes_long_to_plan`
