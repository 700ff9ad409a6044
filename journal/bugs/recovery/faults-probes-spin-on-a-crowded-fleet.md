# Where every worker was short of CPU time, probes of their speed took much of what was left
Kind: promise. State: fixed.

**Found by** profiles of workers on an overloaded machine, in which the probes had 22% of the samples.

**Showed.** In the simulator, 20 workers that each got 5% of their cores spun them 865 times in 100 s, for 0.2 s each.

**Cause.** A worker that gets under half of its CPU time may be slow, so it was probed, and then again beside a panel. When all get that little, each was in doubt again after 5 s.

**Fix.** If a panel has found all workers short of CPU time, and their tasks still say so, a worker's tasks stand in for its probe for 30 s (`owner/health/monitor.rs`). That left 68 probes.
Leaving out the lone probe before each comparison, whose outcome is known, left 54. A worker whose tasks get under half of what the others' get is probed as before.

**Test.** `crates/simulator/scenarios/crowded-fleet.txt`
