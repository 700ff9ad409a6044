# `expire_snapshots` kept the latest snapshots if its coordinator's clock was behind, and said nothing
Kind: promise. State: fixed.

**Found by** reading the code, after the recorded check had seen too few snapshots expire.

**Showed.** With a threshold of `0s` and a clock 25 hours behind, the statement completed and removed nothing. So rows that were to be erased stayed.

**Cause.** The commit decided by the storage's clock, but only among the candidates that the coordinator's own clock had proposed.

**Fix.** Candidates are proposed as of the table's last commit, if that is later. A longer threshold may still leave some snapshots for a later expiry, by as much as the clock is behind.
Asking the storage for its time would take a write while the statement is planned.

**Test.** `tests/faults/test_clocks.py::test_snapshots_expire_by_the_time_of_the_store`
