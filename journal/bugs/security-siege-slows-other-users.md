# While one user attacks a cluster, another's statements can take over half a minute
Kind: hang. State: open.

**Found by** the harsh check.

**Showed.** With seed 47002, a `DROP` through REST took 33 s during the attacker's siege (X4, L6). The audit log was slow too, for [a reason of its own](security/security-audit-log-is-read-slowly.md). [The journal](../checking-changes-of-rows.md) has the runs. In [the runs of 0.4](../long-checks-of-0.4.md), on 10 cores, two statements took over 30 s there with seed 64637, and seven with 74002.

**Cause.** Not known. The reads that were traced in those runs were waiting for slots.

**Fix.** Two ways in which one caller held up others have been mended: [the queue for a catalog or a bucket](sharing/growth-one-user-fills-a-catalogs-queue.md), and
[the port's backlog](security/security-strangers-fill-the-backlog.md). Neither is known to be the cause. With them, runs with that seed and with 50901 had no late statement in any siege. But it had shown in only one of two earlier runs with that seed, so that proves little.

**Test.** None, as no smaller scene is known to show it. `python -m check local --harsh --seed 47002 --seconds 600` did, once, and so did those two seeds.
