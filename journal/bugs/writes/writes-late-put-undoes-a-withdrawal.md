# A write through Trino's protocol took effect after it was cancelled or had failed, if the store applied one PUT late
Kind: outcome. State: fixed.

**Showed.** The store held up the `PUT` of a waiting `INSERT`, and took the one that was sent again. The client cancelled the statement and got 204, or
was told that it had failed. Then the first `PUT` landed, and the next request for the first link ran the write.

**Found by** the tester of faults.

**Cause.** `coordinator/held.rs` withdrew a statement by overwriting it, so the late `PUT` undid that.

**Fix.** A withdrawal is an object of its own, `statements/ID/withdrawal`. A conditional `PUT` would not do: some stores ignore the condition, and
the object is removed after an hour. For a `PUT` that is later still, a statement now has its time by the ledger's clock, and does not start once it is an
hour old. Until then the collector keeps its withdrawal, or makes one.

**Cost.** Starting a write takes two more reads of the store, in parallel with the others, and withdrawing one a further `PUT`. A coordinator that has not yet checked its
ledger holds no write. During an upgrade, coordinators of earlier builds still have the bug.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_late_put_of_trinos_statement_does_not_bring_it_back`
