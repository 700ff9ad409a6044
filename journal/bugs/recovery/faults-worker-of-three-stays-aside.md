# In a fleet of three, a worker that was set aside could stay so for good after it was well
Kind: promise. State: fixed.

**Found by** the simulator, in seed 740091826 with `--uneven`. No release has had it.

**Showed.** A worker was set aside for the store, and then seemed to send slowly. It got well, and was never taken back. That took links of under a third of a gigabit a second for each core.

**Cause.** A link is probed against two other workers. With one of three set aside, neither of the others has two partners, so the usual rate was never measured. The worker was then held to a gigabit for each core, which no link in that fleet had.

**Fix.** A comparison blames no link until the usual rate is known (`owner/health/slowness.rs`). Once the worker is back, all three can be measured.

**Test.** `crates/simulator/scenarios/well-again-in-a-fleet-of-three.txt`
