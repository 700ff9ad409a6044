# Through REST, a `CREATE TABLE` that was taken over and failed keeps its schema from being dropped for an hour or two
Kind: promise. State: open.

**Found by** an independent check of clients' requests against the promises.

**Showed.** `DROP SCHEMA CASCADE` ended with `COMMIT_UNKNOWN`, and then with `SCHEMA_NOT_EMPTY`, though nothing was listed.

**Cause.** The private table waits for its dead owner's lease. `check_empty` counts it, and the cascade leaves it out.

**Fix.** Not tried yet.

**Workaround.** Drop the schema later.

**Test.** `tests/known_issues/test_refused_writes.py::test_a_failed_create_does_not_keep_its_schema_from_being_dropped`.
