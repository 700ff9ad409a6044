# After a power cut, a lagging member of etcd cannot start if another has passed `holdfast check-disk` and never came up
Kind: hang. State: fixed.

**Found by** an independent test of [the check of etcd's disks](../../old-disks.md).

**Showed.** One current member ran, and the other sound one waited, so there was no quorum.

**Cause.** The slot of a stale member is never freed.

**Fix.** A slot is a lease. Once a waiting member has seen its holder down at every look for 15 s, it takes the slot's next turn, by a conditional write. Nobody can renew a turn,
so a holder that crashes and is checked again queues like any other. The message of a waiting member names the holder.

**Cost.** Such a start takes 15 s longer. [What the lease rests on](../../old-disks.md#what-it-rests-on) is new.

**Test.** `tests/faults/test_old_disks.py::test_two_sound_disks_start_though_an_old_one_has_passed_and_stays_down`
