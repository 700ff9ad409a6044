# After an outage of the catalog, a write can wait for minutes if only some coordinators reach it again
Kind: promise. State: open.

**Found by** the simulator, with a script made from [a failing seed](promises-offers-pass-over-a-peer.md).

**Showed.** Four coordinators lost the catalog, and one had it back after 200 s. The write stayed with the others for over 80 s more, which breaks `starvation`.

**Cause.** A write that is stuck [goes round the coordinators](promises-21-cut-off-owner-keeps-commit.md). Each owner's patience doubles with each round, up to 384 s,
and a peer that has recovered cannot say so.

**Fix.** We tried a patience of 12 s at most. The test then passes, but in an outage that all share a write changes hands 28 times in five minutes,
where `all-coordinators-cut-off.txt` allows 20, and never slows down. So that was undone. A fix needs a sign that a peer reaches the catalog again.

**Workaround.** Stop the coordinators that are still cut off.

**Test.** `crates/simulator/tests/known_issues.rs::a_write_soon_comes_to_the_only_coordinator_that_has_the_catalog_back`
