# A cancel of a write that had been taken over could fail it with `COMMIT_CONFLICT`
Kind: promise. State: fixed.

**Found by** the hour-long check: 15 times in 5,237 commits. Nothing was written.

**Cause.** A coordinator that had inherited the write recorded [its refusal](../../leases-on-files.md#in-a-warehouse) before it ended the query. The owner prepared the write meanwhile, and met that refusal.

**Fix.** It only looks at the warehouse before, and records the refusal once the query has ended.

**Test.** `tests/faults/test_clones.py::test_an_inherited_write_has_ended_before_its_refusal_is_recorded`
