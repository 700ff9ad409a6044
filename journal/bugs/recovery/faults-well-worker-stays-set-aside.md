# In a fleet of two, a worker that was well again stayed set aside if the other had a thin link
Kind: promise. State: fixed.

**Found by** the simulator's check of leaks, with `--uneven --slow`.

**Showed.** A worker was short of CPU time for ten seconds. It was never taken back, and the worker with the thin link did all the work.

**Cause.** A worker that had been found slow had its link probed even against a single partner. That partner's thin link was then held against it in every round.

**Fix.** No link is probed against a single partner, and an earlier finding lapses when too few are left. So a fleet of two uses both workers, even if one has a thin link.

**Test.** `crates/simulator/scenarios/well-again-beside-a-thin-link.txt`
