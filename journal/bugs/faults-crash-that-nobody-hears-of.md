# A task that crashes its worker while there is neither an owner nor a store can take more than three workers
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, a task took four workers, not three. Its first crash came while there was no coordinator and the store was down.

**Cause.** A crashing worker [tells the owner and the store](recovery/faults-crash-without-owner.md), waits a second at most, and ends.

**Fix.** [Plain panics](recovery/faults-panics-are-counted-by-each-owner.md) are mended, by workers that repeat them to each new owner. That does not carry over: a worker whose memory may be damaged must end,
and its report ends with it. If it reached nobody, all that is left is a worker that vanished while it ran the task, and to count that would fail queries for reclaims.
Telling other workers would only narrow the gap. No task starts without an owner, so the excess is at most the attempts that were running when the owner went.

**Test.** `crates/simulator/tests/known_issues.rs::a_crash_counts_while_there_is_neither_a_coordinator_nor_a_store`
