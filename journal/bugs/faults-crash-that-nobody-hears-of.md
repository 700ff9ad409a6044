# A task that crashes can be tried more than three times if its query's coordinator is lost meanwhile
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** In the simulator, a task took four workers, not three. Its first crash came while there was no coordinator and the store was down.
By the code, a task that merely panics also gets three tries from each owner. That costs no worker, and has no test.

**Cause.** A crashing worker [tells the owner and the store](faults-crash-without-owner.md), waits a second at most, and ends. Plain panics are counted only in the
owner's memory (`scheduler/owner/query/graph/retries.rs`).

**Fix.** Not tried. A worker whose memory may be damaged must end, and a report that reached nobody ends with it. To count the silence instead would blame
queries for reclaims. Telling other workers would only narrow the gap. Plain panics could be counted in the log, with a new kind of entry.

**Test.** `crates/simulator/tests/known_issues.rs::a_crash_counts_while_there_is_neither_a_coordinator_nor_a_store`
