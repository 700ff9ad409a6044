# After a restore, an `INSERT` that the backup lacked ran twice if it was sent again under its id
Kind: outcome. State: fixed.

**Found by** a review of the documents.

**Showed.** An `INSERT` completed after a backup of the ledger and the store had begun. The backup was restored and adopted, and a client repeated its request. The table had the rows twice (A1).

**Cause.** Only the ledger and the store said which ids had been used. The table is newer than both.

**Fix.** Each snapshot bears [its request's fingerprint](../../fingerprints-of-requests.md), and a repeat that finds it completes with the first count. That covers every statement that adds a snapshot.
In a warehouse an index covers the others, and through REST [they are still made again](../writes-forgotten-drop-is-made-again.md).

**Test.** `tests/faults/test_restores.py::test_a_write_that_the_backup_lacks_is_not_made_again_under_its_id`, and the test after it
