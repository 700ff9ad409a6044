# A flood of submissions is refused with 503 in place of 429
Kind: promise. State: open.

**Found by** a review of the documents.

**Showed.** Beyond 1,000 refusals at once or 100 a second on one coordinator, and while etcd is behind, a query that only reads gets 503. Unlike 429, that does not say
that the query was not accepted (L7).

**Cause.** A 429 is true only if no coordinator has accepted that id. The proof takes a read of the ledger, so [proofs have a budget](../ledger-overload.md).

**Fix.** None is known for an id that the client chose. A 429 without the proof may be false, and unbounded proofs let a flood overload etcd.

**Workaround.** Repeat the request under the same id, after its `Retry-After`.

**Test.** `tests/known_issues/test_floods.py::test_a_flood_is_refused_with_429`
