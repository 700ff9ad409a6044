# After an outage of a REST catalog, a write's private tag or name stayed for good, and its rows could not be erased
Kind: promise. State: fixed.

**Found by** an independent test of writes under faults.

**Showed.** An `INSERT` and a `CREATE TABLE` ended with `COMMIT_UNKNOWN`. Rows that were later deleted, compacted and expired could still be read by their snapshot, and the schema had a hidden table.

**Cause.** The collector tidied up after an unknown outcome only for a `DROP`, and expiry kept the snapshot of a private tag at any age.

**Fix.** The collector removes the tag, and drops the private name without a purge. A catalog of folders would delete the files with it, so there the name stays. An expiry removes a private tag that is over a day old.

**Test.** `tests/test_erasure.py::test_the_tag_and_the_private_name_of_writes_that_ended_unknown_are_removed`, `tests/test_erasure.py::test_an_expiry_removes_a_tag_that_a_write_left_behind_long_ago`
