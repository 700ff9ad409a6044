# A committing write that its successor had no room for never ended
Kind: hang. State: fixed.

**Showed.** An `INSERT`'s owner was killed as it committed, and the write did not fit the successor's `--live-query-memory`. After ten times
`--stall-seconds` it was still committing, and so could not be cancelled.

**Found by** the tester of operations.

**Cause.** It came with [the budget for live queries](../security/security-18-texts-of-live-queries.md). The successor asks the catalog to shut the write out with
`OUT_OF_MEMORY`, and `catalog/write/commit.rs` took that for trouble that will pass.

**Fix.** It is final for a commit, as are the other three reasons for which a successor gives up a write.

**Test.** `tests/faults/test_unsettled_writes.py::test_a_committing_write_that_no_successor_has_room_for_ends_as_its_table_says`
