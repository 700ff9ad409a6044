# On a REST catalog without idempotency keys, a `RENAME` or `DROP SCHEMA` that races another engine can be `complete` though it did not make its change
Kind: outcome. State: open.

**Found by** a review of the documents.

**Showed.** Another engine drops the table and gives its name to a second one while the rename is on its way. The request moves that one, which then leaves the new name too. The statement is
`complete`, though its table was never renamed (W2, W4). And if the request is lost while another engine makes the same rename or drop, both are told of success.

**Cause.** A rename has [no condition on its table](writes-07-late-rename.md), and its answer does not say which it moved. Holdfast believes that answer unless it finds another table at the new name.
After a lost answer it takes the change that it sees for its own.

**Fix.** In part. A rename is `complete` only if its table is seen at the new name, or a later rename's signature shows that it was there. Otherwise it ends with `COMMIT_UNKNOWN`.
Two equal requests are still both told of success. Neither carries anything of its sender's, so the catalog is byte for byte the same as after a lost answer. To tell them apart, every lost
answer would have to end with `COMMIT_UNKNOWN`, though the change is there.

**Cost.** A rename whose table another engine drops or renames before Holdfast has looked ends with `COMMIT_UNKNOWN`.

**With idempotency keys.** Fixed: the request is repeated, and after a refusal of its [key](../idempotency-keys.md) the statement ends with `COMMIT_UNKNOWN`. If the catalog has answered with a 500, or no repeat gets its answer, only the looks are left.

**Precaution.** With a REST catalog, use a server that has idempotency keys, and turn off retries of `POST` and `DELETE` in gateways before it.

**Workaround.** Use a server with idempotency keys. Otherwise, let only one engine at a time rename or drop a given table or schema.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_rename_that_another_engine_made_is_not_complete_too`. For what is fixed:
`tests/faults/test_late_requests.py::test_a_rename_that_moved_another_table_is_not_complete`. With keys:
`tests/faults/test_idempotency_keys.py::test_a_peer_learns_from_the_key_of_a_dead_owner_who_has_made_a_rename` and
`tests/faults/test_idempotency_keys.py::test_a_lost_rename_that_another_engine_overtakes_is_not_complete_and_never_made`
