# A ledger in a folder whose disk was away for 0.2 s was marked as rewound, for good
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** All coordinators exited, and none would start on it again, though it had lost nothing.

**Cause.** The empty folder beneath the mount read as a ledger with lower numbers. The mark was written once the disk was back.

**Fix.** Each request holds the ledger's `cluster/pairing` open, and fails as unavailable if that has gone, or is on another mount afterwards (`store/held.rs`).

**Cost.** Each request to such a ledger opens one more file twice.

**Test.** `tests/faults/test_remounts.py::test_each_write_is_made_as_its_state_says`
