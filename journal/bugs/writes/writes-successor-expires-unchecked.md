# An expiry that its check held back was committed unchecked by its next owner
Kind: promise. State: fixed.

**Found by** an independent test of [the deletion gate](../../deletion-gate.md).

**Showed.** Another table was denied, and the waiting expiry's owner got a notice or was killed. The snapshots went, their files stayed, and the statement ended with `COMMIT_UNKNOWN`.

**Cause.** The check that files can be deleted ran only if no try could have been sent, since its failure ended the statement without a look at the catalog.

**Fix.** Each try checks, unless the table shows the expiry. Where an earlier try may have been sent, a failed check is handed to the commit as its obstacle, so that it looks for the receipt and stops any late request before it fails.
If the obstacle is an outage, such a statement fails with `COMMIT_CONFLICT`, and the same message.

**Test.** `tests/faults/test_deletion_faults.py::test_a_successor_commits_no_expiry_whose_check_fails`
