# Without a limit on scans or CPU, a query's status could lack a stage that was read early
Kind: promise. State: fixed.

**Found by** a review of the fix before it.

**Showed.** By reading, and then in the simulator. It took the loss of the owner and of the stage's outputs before the next checkpoint. No limit could be passed this way.

**Cause.** [Only a query with such a limit](../sharing/promises-takeover-misses-recent-usage.md) had its early readers wait for the stage's sums to be logged.

**Fix.** Every query does.

**Cost.** The early readers of a stage get its last outputs one write to the ledger later.

**Test.** `crates/simulator/scenarios/usage-of-a-stage-that-was-read-early-without-a-limit.txt`
