# On a REST catalog without idempotency keys, a `RENAME` that ends with `COMMIT_UNKNOWN` can keep dbt from building its model for ten minutes
Kind: promise. State: open.

**Found by** an independent test of [the guard against late requests](../late-requests.md).

**Showed.** The request that gives dbt's new table the model's name never arrives. The next run drops that table, and its `CREATE TABLE` of the same name fails with `CATALOG_UNAVAILABLE`. The model is missing meanwhile.
A request that arrives and loses only its answer holds nothing back.

**Cause.** The guard is right: the late request would move the new table, just after its `CREATE` was confirmed.

**Fix.** None that keeps W2. [The request for the old table and one for the new are the same bytes](writes-07-late-rename.md), and succeed whenever the source is there and the destination free. So the source cannot be given while the
model is missing, and only a table of the model's name stops the request. To send the rename again would put that there, and end `complete` with a copy still on its way, of which the user is then not told.
A placeholder at the model's name would be a view that other engines see and that no statement has made.

**With idempotency keys.** The request is [repeated](../idempotency-keys.md), so the statement is `complete` and holds nothing back.

**Workaround.** Use a server with idempotency keys. Otherwise, send the same `RENAME` again, which is never held back. The model is then there, and only its next swap has to wait.

**Test.** `tests/known_issues/test_rest_protocol.py::test_a_lost_rename_does_not_keep_its_source_from_being_created_again`. For the lost answer:
`tests/faults/test_late_requests.py::test_a_rename_whose_answer_was_lost_holds_nothing_back`. With keys:
`tests/faults/test_idempotency_keys.py::test_an_unanswered_rename_is_complete_and_its_late_copy_moves_nothing`
