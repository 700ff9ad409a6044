# A member of etcd that is started on an old copy of its disk can vote, and confirmed queries can then be lost
Kind: loss. State: open.

**Found by** an independent test of the ledger.

**Showed.** One member was down while the other two confirmed a query. Those two then restarted, one with an older disk. It and the member that had been down elected a leader that lacked the query.
Coordinators noticed, and refused the ledger.

**Cause.** Nothing on a disk says that it is old. The chart's `check-disk` stops only an empty one.

**Fix.** None is built. `holdfast adopt --accept-loss` now brings such a cluster back, without the lost queries. These guards were considered:

| a member starts only if | verdict |
|---|---|
| The others have a quorum without it | No member would start after a power cut. |
| Its folder has the inode that it had | A volume's snapshot keeps inodes, and some file systems change them at each mount. |
| Its disk has the store's [sequence number](../../docs/ledger.md#a-ledger-that-has-gone-back-in-time). One that lacks it waits for a running peer, and such members start one at a time. | This looks sound for all but the last second, and any majority of sound disks would start. It needs a reader of etcd's files and the store's keys in etcd's pods. A mistake in it would keep etcd down. |

**Workaround.** Never start a member on a restored or copied disk. [Replace it](../../docs/operations.md#replacing-a-member-that-has-lost-its-disk), and keep tools that restore volumes away from etcd's.

**Test.** `tests/known_issues/test_cluster.py::test_a_member_with_an_old_disk_elects_no_leader_that_lacks_a_confirmed_write`
