# Two coordinators that started at once, on two copies of a store with one URL, could both pass
Kind: promise. State: fixed.

**Found by** a review of [`holdfast adopt`](../../adopt.md), which had brought back [this bug](faults-two-starts-on-two-copies.md) and deleted its test.

**Showed.** By reading: one ledger is served from two stores, so each coordinator lacks pages that the other has published.

**Cause.** A store passed if it had a sequence number at least as high as the highest that any start had confirmed. Two starts could each
see that of their own store, since nothing ordered them.

**Fix.** A start puts an object with a random id in the store, and then creates the ledger's next numbered key with that id. Only one can.
A store passes only if it has the object of the latest key.

**Cost.** A start takes about six more requests to the ledger, and as many to the store.

**Test.** `of_two_copies_of_a_store_that_are_used_at_once_one_wins_for_all_its_nodes` and the test after it, in `crates/ledger/tests/contract/pairing.rs`
