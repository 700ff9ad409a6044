# A query's scanned bytes and CPU time can be undercounted if it loses its coordinator and its workers at once
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, a query that scanned 2 MiB reported none. Its owner and its workers went just after its second stage had finished.
So a query can pass its limit on scans or CPU by that much.

**Cause.** [The log has what each finished stage has used](promises-takeover-forgets-usage.md), but only from the next checkpoint on. That comes within a second,
or a fiftieth of the query's age. Until then a successor learns it only from the stage's outputs, or by running it again. Here a later stage's output was saved, so it did neither.

**Fix.** Not tried. A record at each stage's end would only narrow the gap. To close it, no stage may start until its inputs' usage is in the log,
which adds a write to the ledger to every stage. Or each output must carry the usage of all that it rests on, which changes its format.

**Test.** `crates/simulator/tests/known_issues.rs::a_stage_that_finished_just_before_its_owner_and_its_workers_went_is_counted`
