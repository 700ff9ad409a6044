# After a ledger and its store are restored together, a write that was committed since can be cancelled while its catalog is down
Kind: outcome. State: open.

**Found by** the fixer of [its sibling](writes-cancelled-in-a-restored-ledger.md).

**Showed.** The backup has the write as running, and its catalog does not answer when it is taken over or cancelled. It is cancelled or fails before its commit. Its state says so, and its rows stay. No row or file is lost.
A copy that cancels a write before its original has committed it is wrong in the same way.

**Cause.** Only the catalog knows of the commit.

**Fix.** None keeps both promises. Ledger and store are byte for byte those of a cluster that was merely restarted, and there a cancel must win, and limits must hold, with the catalog down.

**Test.** `tests/known_issues/test_restores.py::test_a_write_whose_rows_are_there_is_not_cancelled_while_its_catalog_is_down`
