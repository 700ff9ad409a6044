# Through REST, a `CREATE TABLE` that was taken over and failed keeps its schema from being dropped for an hour or two
Kind: promise. State: fixed.

**Found by** an independent check of clients' requests against the promises.

**Showed.** `DROP SCHEMA CASCADE` ended with `COMMIT_UNKNOWN`, and then with `SCHEMA_NOT_EMPTY`, though nothing was listed.

**Cause.** The private table waits for its dead owner's lease. `check_empty` counts it, and the cascade leaves it out.

**Fix.** The table [is withdrawn](../../tombstones-of-tables.md), or waits in a private namespace. A clone that is still creating it follows it there, so no lease is cut short. This needs the right to create a namespace. It is not done
[on SeaweedFS](../writes-private-name-awaits-a-lease.md), which would delete the files with the schema.

**Test.** `tests/faults/test_late_requests.py::test_a_failed_create_leaves_no_name_and_after_its_lease_no_file`.
