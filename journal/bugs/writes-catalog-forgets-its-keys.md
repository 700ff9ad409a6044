# A `RENAME` or `DROP SCHEMA` that was made fails, if a REST catalog loses its idempotency keys before it has answered
Kind: outcome. State: open.

**Found by** an independent test of idempotency keys.

**Showed.** The catalog carries out a rename, and is killed before its answer arrives. After its restart the statement fails with `TABLE_NOT_FOUND`, though the table has its new name (W2).
A `DROP SCHEMA` gets `SCHEMA_NOT_FOUND` in the same way. An `INSERT` is told rightly.

**Cause.** The request is repeated under its key, and a refusal counts as proof that no copy was carried out. It takes a server that announces a lifetime and does not keep it. Apache's 1.11 has its keys in memory, and its test server does not announce them.

**Fix.** None yet. The requests and answers are the same as when another engine has made the rename first, where the failure is true. Ending both with `COMMIT_UNKNOWN` would be safe on any server, and would give up a certain outcome on those that keep their word.

**Workaround.** Let a server announce `idempotency-key-lifetime` only if it keeps its keys over a restart.

**Test.** `tests/known_issues/test_forgotten_keys.py`
