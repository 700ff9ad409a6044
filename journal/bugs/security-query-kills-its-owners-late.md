# A query that has each owner killed only after 3 s, after a task has finished, or before the claim is written can still end them all
Kind: crash. State: open.

**Found by** a review of the fix before it.

**Showed.** By reading. No real statement is known to do this.

**Cause.** [Probation](../probation.md) clears a query once it has run for 3 s or finished a task, and a claim that was never written leaves no trace.

**Fix.** Not tried. A longer trial would hold sound queries back under heavy churn.

**Workaround.** Cancel the query at a coordinator that has not taken it over.

**Test.** None: the build for tests can only end an owner at once.
