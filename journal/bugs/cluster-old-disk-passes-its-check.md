# An old disk of etcd passes `holdfast check-disk` if `--store` is empty, or if the disk lacks only changes that the store has no number for
Kind: loss. State: open.

**Found by** an independent test of [the check of etcd's disks](../old-disks.md).

**Showed.** With an empty prefix for `--store`, an old disk and a lagging member elected a leader that lacked a confirmed query. With the right store, they lost an acknowledgement whose coordinator was killed just after it, 8 s before a power cut.
[Three more cases](../old-disks.md#what-it-rests-on) follow from the design.

**Cause.** A store without a number counts as new before the disk is read. And only a coordinator's memory knows that its last change has no number yet, so in a quiet cluster that gets one only at the next sweep.

**Fix.** Not tried. A disk that has a number shows that the store is not new. A peer could raise the number when a coordinator goes.

**Workaround.** Give the check the store's present URL, also after a move. Do not start a member on a restored or copied disk.

**Test.** `tests/known_issues/test_disk_check.py`
