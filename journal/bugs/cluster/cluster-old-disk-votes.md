# A member of etcd that was started on an old copy of its disk could vote, and confirmed queries could then be lost
Kind: loss. State: fixed.

**Found by** an independent test of the ledger.

**Showed.** One member was down while the other two confirmed a query. Those two then restarted, one with an older disk. It and the member that had been down elected a leader that lacked the query.
Coordinators noticed, and refused the ledger.

**Cause.** Nothing on a disk says that it is old. The chart's `check-disk` stopped only an empty one.

**Fix.** [`holdfast check-disk`](../../old-disks.md) compares the disk with the store before etcd starts. The chart and the manual's command run it. The cases that it still misses are
[an open bug of their own](../cluster-old-disk-passes-its-check.md).

**Test.** `tests/faults/test_old_disks.py`, and `tests/test_deploy.py::test_a_member_of_etcd_that_is_older_than_the_store_waits_unless_that_is_accepted`
