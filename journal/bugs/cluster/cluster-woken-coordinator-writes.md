# A coordinator that slept through a restore condemned the restored ledger, or let its results expire
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** It woke, saw lower numbers than it knew, and marked the adopted ledger for good. On a new ledger at the same address, its heartbeat moved the clock on by the old cluster's age, and every result expired.

**Cause.** A node checked the cluster's identity twice a second, and wrote without a condition in between.

**Fix.** Every write to the ledger is conditional on the identity.

**Test.** `tests/faults/test_condemnation.py::test_a_coordinator_that_slept_through_a_restore_writes_nothing_to_the_ledger`
