# An accepted query fails with `OUT_OF_MEMORY` if its coordinator is lost and no other has the memory to take it over
Kind: promise. State: fixed.

**Found by** a reviewer of the documents.

**Showed.** After `--stall-seconds` it fails with `OUT_OF_MEMORY`, which is retryable. But an accepted query is never to be shed, and churn is only to slow it.

**Cause.** A coordinator claims only what fits its `--live-query-memory`. Nothing at acceptance keeps room for the loss of all its peers.

**Fix.** It waits for room until its time limit, to which the coordinator that has no room holds it. To claim it regardless is what `6e38e5b` did, and that [ended one coordinator after another](../security/security-18-texts-of-live-queries.md).
A statement without rows that is committing is still settled after `--stall-seconds`, which needs no room, since others may wait for its names.

**Test.** `tests/test_coordinator_memory.py::test_an_orphan_waits_for_a_coordinator_with_room`
