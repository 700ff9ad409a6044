# A query's scanned bytes and CPU time can be undercounted if it loses its coordinator and its workers at once
Kind: promise. State: fixed.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, a query that scanned 2 MiB reported none. Its owner and its workers went just after its second stage had finished.
So a query can pass its limit on scans or CPU by that much.

**Cause.** [The log has what each finished stage has used](promises-takeover-forgets-usage.md), but only from the next checkpoint on. That comes within a second,
or a fiftieth of the query's age. Until then a successor learns it only from the stage's outputs, or by running it again. Here a later stage's output was saved, so it did neither.

**Fix.** Until the log has a finished stage's sums, the launches of later stages carry them, and so do their outputs. A successor that finds such an output has the sums with it.
No stage waits for a write, with one exception. Readers that started before their input had finished carry nothing of it, so they get its last outputs only once the sums are in the log.

**Cost.** Launches and outputs have one more field, which is empty after the next checkpoint. Earlier versions skip it in the ledger. The exception costs
one write for each stage that is read early. At first [only a query with a limit](../recovery/promises-status-misses-a-stage-read-early.md) paid that.

**Test.** `crates/simulator/scenarios/usage-just-before-a-takeover.txt`, `crates/simulator/scenarios/usage-of-a-stage-that-was-read-early.txt`
