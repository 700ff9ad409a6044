# An old disk of etcd passes `holdfast check-disk` if it lacks only the last second before a power cut, and another member is dead
Kind: loss. State: open.

**Found by** an independent test of [the check of etcd's disks](../old-disks.md).

**Showed.** With an empty prefix for `--store`, an old disk and a lagging member elected a leader that lacked a confirmed query. With the right store, they lost an acknowledgement whose coordinator was killed just after it, 8 s before a power cut.
Both are mended. What is left is a power cut that takes every coordinator within a second of that acknowledgement, and [three more cases](../old-disks.md#what-it-rests-on).

**Cause.** A store without a number counted as new before the disk was read. And only a coordinator's memory knew that its last change had no number yet, so in a quiet cluster that got one only at the next sweep.

**Fix.** In part. A disk that has a number must also have the store's marker, which rules out an empty store and another ledger's. And each coordinator raises the number when a peer's heartbeat stops.
If no member runs, the checks also [compare all members' logs](../old-disks.md#comparing-all-logs), which finds any old disk.

What is left takes an old disk from that last second, a second member that lags, and a third that stays down for five minutes. It is the same if the lagging member has kept running while every coordinator stopped,
since etcd does not show a running member's log. The first has no fix that keeps the other promises. Take two histories that end in a power cut, after which the third member stays down. In one nothing was confirmed after the store's last number. In the other a change was,
and one of its two disks is then exchanged for a copy from before it. The two disks and the store are the same in both, and in the first etcd must start. Only a store that is written before each confirmation could
part them, and then [nothing is confirmed while the store takes no writes](faults-rewind-without-a-witness.md).

**Precaution.** Restore and copy a cluster only by [the runbook](../../docs/restore.md): run `holdfast adopt`, give etcd no old disk, and check the tables before you write again.

**Workaround.** Do not start a member on a restored or copied disk.

**Test.** `tests/known_issues/test_disk_check.py`. For what is fixed, in `tests/faults/test_old_disks.py`: `test_after_a_power_cut_the_logs_are_compared`, `test_a_store_that_is_not_the_ledgers_lets_no_used_disk_pass` and `test_a_peer_gives_a_number_to_the_last_change_of_a_killed_coordinator`
