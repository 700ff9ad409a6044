# An offered write went to the same cut-off coordinators twice before it came back to the sound one
Kind: promise. State: fixed.

**Found by** the simulator: seed 1072401409 with `--cut-off --writes`.

**Showed.** Three coordinators of four had lost the catalog. The fourth met a passing error and offered its write, which then made no progress for over 80 s.

**Cause.** Each round of [offers](promises-21-cut-off-owner-keeps-commit.md) went by the ranking of successors. One that began a round could be the last of the next.

**Fix.** An offer carries the order of the round before, and whoever has waited longest goes first.

**Test.** `crates/scheduler/src/peers.rs::an_offer_goes_first_to_the_peer_that_has_waited_longest`
