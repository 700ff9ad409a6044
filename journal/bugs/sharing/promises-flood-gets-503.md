# A flood of submissions is refused with 503 in place of 429
Kind: promise. State: fixed.

**Found by** a review of the documents.

**Showed.** Beyond 1,000 refusals at once or 100 a second on one coordinator, and while etcd is behind, a query that only reads gets 503. Unlike 429, that does not say
that the query was not accepted (L7).

**Cause.** A 429 is true only if no coordinator has accepted that id. The proof takes a read of the ledger, so [proofs had a budget](../../ledger-overload.md).

**Fix.** The proofs take turns, 24 at a time, and a flood waits for its answers. That bounds the load on etcd as the budget did: their reads are joined,
and fill about one request. They go on while etcd is behind.

**Cost.** A refusal in a flood is slow, and [the largest floods still get 503](../promises-long-flood-gets-503.md).

**Test.** `tests/test_floods.py::test_a_flood_is_refused_with_429`, and
`tests/faults/test_ledger_overload.py::test_a_flood_of_refusals_shares_its_requests_to_etcd_and_no_429_is_false`.
