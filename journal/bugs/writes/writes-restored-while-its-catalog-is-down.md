# After a ledger and its store are restored together, a write that was committed since can be cancelled while its catalog is down
Kind: outcome. State: fixed.

**Found by** the fixer of [its sibling](writes-cancelled-in-a-restored-ledger.md).

**Showed.** The backup has the write as running, and its catalog does not answer when it is taken over or cancelled. It is cancelled or fails before its commit. Its state says so, and its rows stay. No row or file is lost.
A copy that cancels a write before its original has committed it is wrong in the same way.

**Cause.** Only the catalog knows of the commit.

**First attempt.** None keeps both promises. Ledger and store are byte for byte those of a cluster that was merely restarted, and there a cancel must win, and limits must hold, with the catalog down.

**Fix.** "Could not ask" is no longer taken for "not there". The write is not taken over until its catalog answers. A cancel, or a wait of `--stall-seconds`, stops it with `COMMIT_UNKNOWN`. See [the redesign](../../rest-commit.md).

**Test.** `tests/faults/test_restored_writes.py::test_a_write_whose_rows_may_be_there_ends_unknown_while_its_catalog_is_down`
