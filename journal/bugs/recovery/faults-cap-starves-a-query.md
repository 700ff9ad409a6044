# At `--unsaved-cap-bytes`, a query could wait for as long as another had better outputs to save
Kind: hang. State: fixed.

**Found by** the simulator's check of starvation.

**Showed.** A worker held back the oldest query's attempt for 64 s, while it saved each new output of a younger query first.

**Cause.** At the cap a query waits for its own uploads, and those went in the order of their worth.

**Fix.** Near the cap, the oldest output goes first.

**Test.** `crates/simulator/scenarios/unsaved-cap-takes-turns.txt`
