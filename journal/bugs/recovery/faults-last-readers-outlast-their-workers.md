# A query cannot finish if restoring a stage's inputs takes the store, or the links, much longer than a worker lasts
Kind: hang. State: fixed.

**Found by** [the largest query on one machine](../../bounded-recovery.md#the-largest-query-on-one-machine), in one of four runs.

**Showed.** With 2,484 of 2,511 tasks done, none finished for six minutes, when the run was stopped. Workers lasted 96 s each, and the store served 50 requests a second.
No saved output was given up and next to nothing was rebuilt, but 2,300 outputs were restored, 41 attempts were lost, and 9,000 requests to the store were abandoned.

**Cause.** The simulator shows [three causes](faults-readers-starve-beside-restores.md), and a fourth. A reader must see every output within one worker's life, and a restore was one request for each output.
So 800 outputs, at 10 requests a second and with workers that last 40 s, were never read.

**Fix.** Outputs that lie within 1 MiB of each other in a bundle go to one worker, which fetches them with one request. Small outputs are what drains and background saves bundle.
Stages that are congested together now share half of the workers, where each had its own half, and two readers shared one link.
The real scene has not yet finished on a build with these changes: [its runs](../../bounded-recovery.md#as-a-benchmark) were stopped.

**Cost.** The message that orders a restore has changed. A worker holds such a span in memory while it unpacks it.
Outputs that were saved one by one, as under `write-through`, still take a request each. And a fleet that cannot move a stage's inputs within a worker's life cannot finish it:
the query then fails with a retryable error.

**Test.** `crates/simulator/scenarios/store-slower-than-the-churn.txt`, `tests/faults/test_restored_outputs.py::test_the_outputs_of_a_bundle_are_restored_with_one_request`
