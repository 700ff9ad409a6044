# A query cannot finish if restoring a stage's inputs takes the store, or the links, much longer than a worker lasts
Kind: hang. State: open.

**Found by** [the largest query on one machine](../bounded-recovery.md#the-largest-query-on-one-machine), in one of four runs.

**Showed.** With 2,484 of 2,511 tasks done, none finished for six minutes, when the run was stopped. Workers lasted 96 s each, and the store served 50 requests a second.
No saved output was given up and next to nothing was rebuilt, but 2,300 outputs were restored, 41 attempts were lost, and 9,000 requests to the store were abandoned.

**Cause.** The simulator shows [three causes, which are mended](faults-readers-starve-beside-restores.md). The real run has not been repeated, so we do not know which it met.
A limit remains. A reader must see every output within one worker's life, and a restore is one request for a whole output. So 800 outputs, at 10 requests a second
and with workers that last 40 s, are never read. The query fails with a retryable error once it has stalled for `--stall-seconds`.

**Fix.** In part. Not tried: one request for a whole bundle, and restoring only the partitions that are still wanted.

**Test.** `crates/simulator/tests/known_issues.rs::a_reader_finishes_though_the_store_is_slower_than_the_churn`
