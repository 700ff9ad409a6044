# An accepted query fails with `OUT_OF_MEMORY` if its coordinator is lost and no other has the memory to take it over
Kind: promise. State: open.

**Found by** a reviewer of the documents.

**Showed.** After `--stall-seconds` it fails with `OUT_OF_MEMORY`, which is retryable. But an accepted query is never to be shed, and churn is only to slow it.

**Cause.** A coordinator claims only what fits its `--live-query-memory`. Nothing at acceptance keeps room for the loss of all its peers.

**Fix.** None keeps every promise. To claim it regardless is what `6e38e5b` did, and that [ended one coordinator after another](security-18-texts-of-live-queries.md).
To leave it waiting means that it may never end, for only an owner holds it to its time limit. Room that is kept at acceptance does not help once the coordinator that kept it is lost too.

**Workaround.** Start another coordinator within `--stall-seconds`, or submit the query again.

**Test.** `tests/known_issues/test_orphans.py::test_an_accepted_query_waits_for_a_coordinator_with_room`
