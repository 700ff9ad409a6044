# After an outage of the ledger, a statement failed if its REST catalog throttled one request
Kind: promise. State: fixed.

**Found by** the simulator, with seed 1199 of `--writes --cut-off --mix coinciding`.

**Showed.** `JustifiedErrors`: the statement failed with the retryable `CATALOG_UNAVAILABLE`, though a coordinator could reach the catalog. The outcome was true, and nothing was changed.

**Cause.** A commit was overdue `--stall-seconds` after it was prepared, whatever had taken that time. Here that was an outage of the ledger, and two owners that were cut off.
An overdue commit takes a 429 or a 500 for a refusal.

**Fix.** It is overdue only once the catalog or the store has also put it off for half that time. Until every coordinator has tried it, each new owner counts that from zero.

**Test.** `crates/simulator/scenarios/ledger-down-before-a-commit.txt`
