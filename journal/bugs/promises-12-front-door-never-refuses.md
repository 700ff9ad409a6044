# A `--stable` coordinator answers 503 for ever to wrong SQL that takes over 5 s to plan
Kind: hang. State: open.

**Showed.** A query named a column that does not exist, in a folder that took 6 s to list. Any other coordinator answered 400. The stable
one answered 503 `LEDGER_UNAVAILABLE` five times of five, which clients repeat.

**Cause.** `coordinator/service/forward.rs` `forward` gives up on a peer that is alive and planning, and plans the query itself. Since the
peer may yet accept it, `submit.rs` turns the refusal into a 503.

**Fix.** Not tried yet. Wait for a peer that is alive.

**Test.** `tests/known_issues/test_promises.py::test_a_stable_coordinator_refuses_wrong_sql_that_its_peer_takes_long_to_plan`
