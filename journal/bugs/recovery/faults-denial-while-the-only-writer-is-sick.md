# A query fails with `PERMISSION_DENIED`, instead of waiting, if the only workers with access to its table are briefly unhealthy
Kind: promise. State: fixed.

**Found by** a tester of the core, and a reviewer of the documents.

**Showed.** All workers but one are refused the table, and that one has a full disk for 10 s, or has lost the store. The others' error is final.

**Cause.** To the owner this is a table that nobody may use, beside [a sick worker](faults-full-disk-blocks-a-verdict.md).

**Fix.** While a worker is too sick to answer, the owner tries the task's files itself (`scheduler/owner/attribution/mod.rs`). If it is refused too, the denial stands at once.
If it can read them, or the task was denied a write, the query waits. The log says since when, so no new owner begins afresh, as each did with the 10 s that we tried first.

**Cost.** If all workers really lack an access that the coordinator has, and one of them stays sick, the error comes after `--stall-seconds`, and is the retryable `STORE_UNAVAILABLE` with the denial's message.

**Test.** `crates/simulator/scenarios/only-writer-is-sick-from-the-start.txt`, `crates/simulator/scenarios/only-reader-loses-the-store-from-the-start.txt`,
`crates/simulator/scenarios/denial-beside-a-worker-that-stays-sick.txt`
