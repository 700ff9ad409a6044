# After a power cut, a lagging member of etcd cannot start if another has passed `holdfast check-disk` and never came up
Kind: hang. State: open.

**Found by** an independent test of [the check of etcd's disks](../old-disks.md).

**Showed.** One current member ran, and the other sound one waited, so there was no quorum.

**Cause.** The slot of a stale member is never freed.

**Fix.** Not tried.

**Workaround.** Once that other member is down for certain, delete `cluster/members/*.stale.*` in the store.

**Test.** `tests/known_issues/test_disk_check.py::test_two_sound_disks_start_though_an_old_one_was_checked_first`
