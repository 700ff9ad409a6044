# While the store is full, ended queries hold up a takeover for a minute or more
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** With a store that refuses writes, 160 small queries completed but could not be retired. The query of a lost owner then had no
new one for over 70 s, instead of 2.5 s. The wait grows with their number.

**Cause.** `coordinator/failure_detector.rs` `examine` has one queue for everything, 32 at a time. `orphan.rs` `settle` keeps its turn
through `Ledger::retire`, which waits out the store's retries for 15 s.

**Fix.** A query that has ended gives up its turn, and waits for one of 32 that are for retiring alone.

**Test.** `tests/faults/test_store.py::test_ended_queries_that_wait_for_a_full_store_hold_up_no_takeover`
