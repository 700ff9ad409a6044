# Through REST an `INSERT` is made twice if another engine erases every trace of it before Holdfast has looked again
Kind: outcome. State: fixed.

**Found by** a review of the documents.

**Showed.** Its answer is lost, or its ledger is restored with its store. Meanwhile somebody removes its tag and the property `holdfast.latest-writes`, rewrites its files, and expires its snapshot.
After a restore the tag is gone already, 64 later writes empty the property, and a `CREATE TABLE` whose table was dropped is made again. And a gateway that replays several answered requests of a `DROP` can
drop a new table. A tester of restores saw the like of a `DROP` or `RENAME` that was complete: in the restored ledger it fails with `TABLE_NOT_FOUND`, and a `RENAME` that
had been undone is made again. In a warehouse only a count is lost, if its table was dropped since.

**Cause.** The protocol keeps no record of requests, so a receipt can only be a part of the table, which its other writers may change.

**First attempt.** Tried: [a tag, a property, the manifest list](writes-04-verdicts-by-guess.md) and [merged manifests](writes-cancelled-in-a-restored-ledger.md). With all of them gone the table is one that the commit never reached, and there it
must be sent again. Nor can a replay be told from a second `DROP`.

**Fix.** The intent records the table's version. A write that may have been made is sent again, failed or cancelled only if the table or its metadata log shows every commit since. Otherwise it ends with
`COMMIT_UNKNOWN`. That holds after a lost answer, after a refusal, which may be of a gateway's second copy, and after a restart that may have been a restore. After such a restart, a `CREATE`, `DROP` or `RENAME`
whose table or view cannot be found ends so too. See [the redesign](../../rest-commit.md#proof-after-a-refusal-or-a-restore). [A statement that has been undone](../writes-undone-before-a-restore.md) is still open.

**Test.** `tests/faults/test_unknown_commits.py::test_an_insert_of_which_every_trace_is_erased_is_not_made_again`, `::test_nor_is_one_that_a_gateway_has_repeated`;
`tests/faults/test_restored_writes.py::test_nor_is_one_whose_traces_have_been_erased`
