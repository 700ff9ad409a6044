# A write can fail early with `CATALOG_UNAVAILABLE` if its coordinator was paused during the commit
Kind: promise. State: fixed.

**Found by** the simulator, in seed 7310451343 with `--writes --mix coinciding`.

**Showed.** The stall limit was 30 s, and the owner was frozen for 29.5 s just as it prepared a `CREATE TABLE`. When it woke, the catalog failed some of its requests. The write ended with `CATALOG_UNAVAILABLE` after only 20 s of that. The error is retryable, and the table was indeed not made.

**Cause.** In `scheduler/owner/query/commit.rs`, a commit is overdue once it has *lasted* as long as the stall limit, and that includes its owner's pauses. The next request that breaks is then taken for a refusal.

**Fix.** Gaps of over a second between the owner's own looks at the commit do not count towards its being overdue. A catalog that hangs still does.

**Test.** `crates/simulator/tests/simulation.rs::an_owners_pause_is_not_held_against_the_catalog`
