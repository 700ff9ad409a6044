# Readers that have waited for an input can together hold more than their query's limit on memory
Kind: promise. State: open.

**Found by** a review of the fix before it.

**Showed.** By reading. Each of them alone is still held to the limit, and the worker's own limit holds.

**Cause.** [Such attempts are not added up](promises-loss-counts-against-memory.md), so that a loss fails no query. Readers that start before their input has finished wait too, on a calm fleet.

**Fix.** Not tried. The worker could hold back further readers of a query that is near its limit, and then all could count.

**Test.** None: the simulator's tasks report no memory, and no order of real readers has been forced yet.
