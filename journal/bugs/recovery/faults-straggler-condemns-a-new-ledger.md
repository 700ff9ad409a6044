# A coordinator of a lost ledger ended the new cluster at the same address for good
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** etcd was replaced by an empty one, as docs/operations.md says, while an old coordinator was paused. That woke, and marked the new ledger as having gone back
in time. No coordinator would start on it again.

**Cause.** The mark did not say which ledger it meant, and a running coordinator never checked again which one it had.

**Fix.** The mark holds the pairing, and counts only in that ledger. A coordinator also exits if a round finds another pairing. The mark of an earlier release has no
name, and still counts.

**Cost.** One more key in each round's read. The value of `cluster/rewound` has changed.

**Test.** `tests/faults/test_mistakes.py::test_a_coordinator_of_a_lost_ledger_does_no_harm_to_a_new_one_at_its_address`
