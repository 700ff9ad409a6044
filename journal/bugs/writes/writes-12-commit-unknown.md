# A write failed with `COMMIT_UNKNOWN`, though its catalog had the receipt
Kind: outcome. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Its owner died while it committed, and the store had lost its record, or no coordinator of its version was left.

**Cause.** An orphan that cannot be run was failed without a look at the catalog.

**Fix.** The coordinator claims it, takes the intent from the store if the log lacks it, and commits without the files. That finds the receipt, or shuts the
write out and fails it. Every statement now keeps its intent in the store. `COMMIT_UNKNOWN` is left for when that copy is lost too, and for a REST `CREATE` or
`DROP` that an earlier version left in doubt without a trace. The loss of a version was tried by hand, with writes that 6e38e5b had left committing.

**Test.** `tests/faults/test_rest_commits.py::test_a_commit_whose_record_is_lost_with_its_owner_is_settled_by_the_catalog`
