# An expiry fails for good if the storage refuses only its coordinator
Kind: promise. State: fixed.

**Found by** the harsh check.

**Showed.** After 3 s of refusals, `expire_snapshots` and `remove_orphan_files` ended with `PERMISSION_DENIED`, or after the commit with `COMMIT_UNKNOWN`.

**Cause.** Unlike a commit, the check of other tables never asked whether a denial was its coordinator's alone.

**Fix.** Both ask in one place, and a peer then takes the statement over.

**Test.** `tests/faults/test_deletion_faults.py::test_an_expiry_that_the_storage_denies_to_one_coordinator_is_made_by_another`
