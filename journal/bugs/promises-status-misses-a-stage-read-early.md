# Without a limit on scans or CPU, a query's status can lack a stage that was read early
Kind: promise. State: open.

**Found by** a review of the fix before it.

**Showed.** By reading. It takes the loss of the owner and of the stage's outputs before the next checkpoint. No limit can be passed this way.

**Cause.** [Only a query with such a limit](promises-takeover-misses-recent-usage.md) has its early readers wait for the stage's sums to be logged.

**Fix.** Not made. To drop that condition in `holds_back_readers` would do, and would put a write to the ledger before the end of every stage that is read early.

**Test.** None: every query of the simulator has a limit on scans.
