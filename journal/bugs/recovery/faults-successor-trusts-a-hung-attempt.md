# A successor waited for ever for an attempt on a worker that it had set aside
Kind: hang. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** A disk hung, the owner was reclaimed, and the speculative attempt was lost. The query stayed `running` beside idle workers.

**Cause.** Attempts became stragglers only at the moment when their worker was set aside, and this one was adopted later.

**Fix.** Each second, every attempt on such a worker becomes a straggler, unless it was sent there to try a file.

**Test.** `crates/simulator/scenarios/successor-adopts-a-hung-attempt.txt`
