# `tasks_rerun` can be too low if a query loses its owner and its workers at once
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, four tasks ran twice, and the query reported no rerun.

**Cause.** Launches are in the log only from the next checkpoint on. A successor counts those of which a worker or the store has a trace, and here none had.

**Fix.** None is possible without a write to the ledger before every launch: a task that was launched and lost without a trace leaves the same log, workers and store as one that never was.
That would make the ledger's load follow the number of tasks, for a figure that decides nothing. Counting launches in advance would err the other way.

**Test.** `crates/simulator/tests/known_issues.rs::launches_that_were_lost_with_their_owner_count_as_reruns`
