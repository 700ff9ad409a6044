# A `RENAME` or `DROP SCHEMA` that was made fails, if a REST catalog loses its idempotency keys before it has answered
Kind: outcome. State: fixed.

**Found by** an independent test of idempotency keys.

**Showed.** The catalog carries out a rename, and is killed before its answer arrives. After its restart the statement fails with `TABLE_NOT_FOUND`, though the table has its new name (W2).
A `DROP SCHEMA` gets `SCHEMA_NOT_FOUND` in the same way. An `INSERT` is told rightly.

**Cause.** The request is repeated under its key, and a refusal counts as proof that no copy was carried out. It takes a server that announces a lifetime and does not keep it. Apache's 1.11 has its keys in memory, and its test server does not announce them.

**Fix.** The log notes that a key was repeated. If the repeat is refused, and the table has left its name or the schema is gone, the statement ends with `COMMIT_UNKNOWN`. The refusal of a first copy is still a certain failure.
To end with `complete`, as without keys, [would be false where another engine has made the change](../writes-complete-for-anothers-change.md).

**Cost.** The requests and answers are the same as when the request was lost and another engine came first. That ends with `COMMIT_UNKNOWN` too, [also on a server that keeps its word](../writes-overtaken-rename-is-unknown.md).

**Test.** `tests/faults/test_idempotency_keys.py::test_what_was_made_before_the_catalog_lost_its_keys_does_not_fail`
