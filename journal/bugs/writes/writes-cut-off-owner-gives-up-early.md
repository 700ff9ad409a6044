# Through REST, a coordinator that had lost the catalog could fail a statement that a peer would have made
Kind: promise. State: fixed.

**Found by** the simulator, with seed 463 of `--writes --cut-off --mix coinciding`.

**Showed.** A `DROP` that had been taken over failed with `CATALOG_UNAVAILABLE`, though two coordinators could reach the catalog. Nothing was changed.

**Cause.** Where the log shows that no request was sent, the commit spares the statement the scheduler's `COMMIT_UNKNOWN`. It did so by failing it as soon as it had lasted `--stall-seconds`.
The scheduler counts only the pauses between tries, which leaves each peer its turns.

**Fix.** The commit only reports that nothing was ever sent, and the scheduler decides when to give up.

**Test.** `the_promises_hold_when_some_coordinators_lose_the_store_and_the_catalog_for_good` in `crates/simulator/tests/simulation.rs`
