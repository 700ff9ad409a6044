# After a restore, a cancel answered `cancelled` for a write that had been made
Kind: outcome. State: fixed.

**Found by** an independent test of restores.

**Showed.** The write was being planned when etcd's snapshot was taken.

**Cause.** The snapshot had its announcement, which a cancel takes for a write that has not been accepted yet.

**Fix.** `adopt` removes all announcements. The cancel gets 404, as for any query that the backup lacks.

**Test.** `tests/faults/test_restores.py::test_a_write_that_was_being_planned_in_the_backup_is_not_cancelled`
