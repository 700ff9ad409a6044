# After a ledger and its store are restored together, a write that was committed since can be cancelled, though its rows stay
Kind: outcome. State: open.

**Found by** the fixer of [its sibling](writes-restored-ledger-deletes-files.md).

**Showed.** The backup has the write as running. If it is cancelled or fails before it looks at its table, its state says so. No row or file is lost.

**Cause.** A write that has not begun to commit is taken to have no effect, and nothing in the backup shows that it is one.

**Fix.** To try: have a write that was taken over look for its receipt before it may end in any way.

**Test.** `tests/known_issues/test_restores.py::test_a_write_whose_rows_are_there_is_not_cancelled`
