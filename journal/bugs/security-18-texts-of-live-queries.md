# A few hundred live queries with long comments end their owner, and then its successors
Kind: crash. State: open.

**Showed.** 472 queries with a comment of 4 MB each ended a coordinator on a machine of 2 GiB, and each one that took them over.

**Cause.** An owner keeps each text in memory. `coordinator/service/submit.rs` admits by the number of queries, `ledger_quota.rs` charges
the compressed record, and a takeover claims every orphan whatever its size.

**Fix.** Not tried yet. Keep no text in an owner. Charge a user for what live queries take in memory, and answer 429 beyond a share. Claim
orphans within a budget.

**Test.** `tests/known_issues/test_security.py::test_the_texts_of_live_queries_fit_a_coordinator`
