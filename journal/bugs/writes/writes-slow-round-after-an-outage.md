# After an outage of the catalog, a write can wait for minutes if only some coordinators reach it again
Kind: promise. State: fixed.

**Found by** the simulator, with a script made from [a failing seed](promises-offers-pass-over-a-peer.md).

**Showed.** Four coordinators lost the catalog, and one had it back after 200 s. The write stayed with the others for over 80 s more, which breaks `starvation`.

**Cause.** A write that is stuck [goes round the coordinators](promises-21-cut-off-owner-keeps-commit.md). Each owner's patience doubles with each round, up to 384 s,
and a peer that has recovered cannot say so.

**Fix.** The patience doubles up to 30 s. That bounds the wait and does not remove it: each coordinator that is still cut off can cost a write about 40 s.
A limit of 12 s or 20 s made a write change hands 28 or 22 times in an outage that all share, where `all-coordinators-cut-off.txt` allows 20.
To go straight to 20 s after the first round let a cut-off owner use up a short `--stall-seconds` by itself.

**Test.** `crates/simulator/scenarios/one-coordinator-recovers.txt`
