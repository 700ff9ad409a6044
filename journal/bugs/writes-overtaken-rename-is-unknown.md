# On a REST catalog, an interrupted `RENAME` ends with `COMMIT_UNKNOWN` if another engine renames or drops the table meanwhile
Kind: promise. State: open.

**Showed.** Its request was lost, or it was taken over. Promise 4 has `TABLE_NOT_FOUND` for it. No row is touched, and nothing untrue is said.

**Cause.** A rename leaves no receipt. A table that is gone may have had the new name before it was dropped. One that is elsewhere has the signature of
the rename that moved it last, but none of another engine's.

**Fix.** [The cluster's own statements wait for it](writes/writes-own-statement-overtakes-a-rename.md). For another engine, another cluster or another address of the server, none that does not guess. A later signature at the new name proves that the statement was made, and is believed. One at the old name does not
prove the opposite, even with a property for each signer: the table may have gone to the new name and been brought back by another engine. Besides, a statement that
fails must never take effect, and [its request cannot be shut out](writes-07-late-rename.md).

**Found by** the recorded check.

**With idempotency keys.** A refusal of the request's [key](../idempotency-keys.md) stops its copies. It does not prove that none was made, as [the catalog may have lost its keys](writes/writes-catalog-forgets-its-keys.md). It is not repeated while another table has the old name and the new one is free, since it would move that.

**Workaround.** Let only one engine at a time rename or drop a given table.

**Test.** `tests/known_issues/test_writes.py::test_a_rename_that_is_overtaken_while_in_doubt_finds_no_table`. With keys:
`tests/faults/test_idempotency_keys.py::test_a_lost_rename_that_another_engine_overtakes_is_not_complete_and_never_made`
