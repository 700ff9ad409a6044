# When a pool dried up, one worker of another pool got every rebuild while the fleet waited
Kind: promise. State: fixed.

**Found by** an independent test of recovery under stress.

**Showed.** One of 24 workers made 78 of 78 rebuilds. Recovery took 74 to 110 s in place of 20.

**Cause.** Rebuilds and restores shunned a drying pool as long as any safe worker was left.

**Fix.** They shun it only while half of the workers of their zone are safe. Safe ones are still the first choice.

**Test.** `crates/simulator/scenarios/one-safe-worker.txt`
