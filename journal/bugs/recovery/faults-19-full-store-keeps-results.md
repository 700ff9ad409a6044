# While the store was full, a query with a log of over 3 KiB never expired, and its pages stayed
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Those pages may be what fills the store.

**Cause.** Only retired queries expire, and retiring that one needs a write to the store.

**Fix.** An ended query that is due to expire is retired straight into its tombstone. It still gets its audit line, and a write its verdict.

**Test.** `tests/faults/test_collector.py::test_a_result_expires_though_the_store_is_too_full_to_retire_its_query`
