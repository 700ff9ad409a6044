# A `CREATE` that has waited for `--stall-seconds` fails if its REST catalog then throttles one request
Kind: promise. State: open.

**Found by** the simulator, with seed 1199 of `--writes --cut-off --mix coinciding`.

**Showed.** `JustifiedErrors`: the statement fails with the retryable `CATALOG_UNAVAILABLE`, though a coordinator can reach the catalog. The outcome is true, and nothing was changed.

**Cause.** It seems that the time which cut-off owners have used makes the statement overdue, so that a sound owner gives up at its first 429.

**Fix.** None yet. [A similar case](writes-cut-off-owner-gives-up-early.md) was mended by leaving it to the scheduler when to give up.

**Workaround.** Send the statement again under a new id.

**Test.** `one_throttled_request_does_not_fail_an_overdue_create` in `crates/simulator/tests/known_issues.rs`
