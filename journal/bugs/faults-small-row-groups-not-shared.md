# Concurrent queries do not share their scans of row groups of only a few thousand rows, which costs time
Kind: promise. State: open.

**Showed.** Crowds of 36 dashboards read the same 64 row groups of 4,096 rows from a store of 4 MB/s, and no task ever rode with another.
The answers are right: it costs only speed, but docs/sharing.md promises it. The test of shared scans had this form until `852ae76` gave it
row groups of 32,768 rows.

**Cause.** Not established. That commit supposes that row groups this small never fill a worker's window, so that the store is not seen to
be the limit.

**Fix.** Not tried yet. Start with how a worker decides that it waits for the store.

**Workaround.** Write larger row groups.

**Test.** `tests/known_issues/test_faults.py::test_scans_of_small_row_groups_are_shared_when_the_store_is_the_limit`
