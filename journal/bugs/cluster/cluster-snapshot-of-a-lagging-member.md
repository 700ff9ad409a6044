# A backup whose snapshot came from a lagging member of etcd could never be restored
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** The member had been cut off for 4 s. Every step of the backup succeeded, and `holdfast adopt` refused it for good.

**Cause.** `etcdctl snapshot save` reads one member's disk, with or without a quorum. Nothing could accept a ledger that was older than its store.

**Fix.** The manual's backup begins with a read that fails on such a member. `holdfast adopt --accept-loss` restores one that was made without it.

**Test.** `tests/faults/test_condemnation.py::test_a_ledger_that_is_older_than_its_store_serves_only_once_its_loss_is_accepted`
