# One lost worker failed a query that was within its limits, for good
Kind: promise. State: fixed. Also: promises-02

**Found by** an outside check of `6e38e5b`.

**Showed.** A query with a limit of 1.25 times its result failed with `EXCEEDED_RESULT_LIMIT` after one worker was killed. So
did those with limits on CPU time and scans.

**Cause.** All attempts under way were added up: a lost one and its replacement, and the rebuild of a task that was in the
tally already.

**Fix.** A task counts by its first winner, or else by the attempt that has got furthest. Notices, stragglers and the figures
that go to a successor take the same path. Every query of the simulator now has limits of just what it needs, so every seed
checks this.

**Test.** `crates/simulator/scenarios/limits-under-churn.txt`
