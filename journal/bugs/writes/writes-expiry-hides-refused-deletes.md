# `expire_snapshots` said `complete` though the storage had refused its deletes, or stood still for minutes
Kind: promise. State: fixed.

**Found by** a review of the manual, and an independent test of the connectors against their specifications.

**Showed.** With a role that may not delete, the rows to erase stayed, and only the log said so.

**Cause.** A failure after the commit was only logged, and S3's refusal of each key was taken for an outage.

**Fix.** A trial deletion before the commit gives `PERMISSION_DENIED`. A failure after it gives `COMMIT_UNKNOWN`, and says that the files stay.

**Test.** `tests/test_erasure.py::test_an_expiry_says_so_if_the_storage_refuses_to_delete`
