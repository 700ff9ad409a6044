# A statement that should have ended after 30 s ran for 411, because each of its owners began to wait afresh
Kind: hang. State: fixed.

**Found by** the harsh form of the recorded check.

**Showed.** A `RENAME` through REST had got a gateway's 408. It went through 70 takeovers before it ended with `COMMIT_UNKNOWN`.

**Cause.** How long a commit had been tried was passed on only with an offer, and was lost with an owner that died. So were a stall and a wait for workers.
A successor also took what it adopted for progress, and its wait for a listing of the store for no stall.

**Fix.** An owner [logs those times](../../ledger-format.md) as they grow, and its successor carries on from them. Only tasks beyond those that the log has counted are new work.

**Cost.** A new kind of log entry, which earlier builds skip. A query that waits writes one every 10 s at most, or from its second takeover on every second, and more rarely the longer its owner lasts.
Each owner still counts its own first rebuild of a task as progress.

**Test.** `tests/faults/test_rest_commits.py::test_the_wait_for_an_unanswered_request_adds_up_over_owners`, `crates/simulator/scenarios/commit-waits-under-takeovers.txt`, `crates/simulator/scenarios/no-workers-under-takeovers.txt`, `crates/simulator/scenarios/store-down-under-takeovers.txt`
