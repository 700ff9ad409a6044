# On a busy machine, a lane with short steps got less than its share of the cores
Kind: promise. State: fixed.

**Found by** `tests/test_sharing.py`, on an overloaded machine.

**Showed.** Beside four busy loops on two cores, a long query got 0.38 of a worker's CPU time, for a share of 0.6.

**Cause.** A step with a core paid by the clock, and one that had lost its core paid only its CPU time. On a busy machine the clock runs many
times as fast as that, and ordinary steps last long enough to lose their cores. So most of their work was nearly free.

**Fix.** CPU time without a core costs what it has lately cost with one, but never more than a core would have. The same run gives 0.54, and
one beside eight loops 0.45 to 0.52, where it gave 0.43. About 7% of the worker's time there is no task's. Charging all steps by CPU time was
rejected: one that sleeps on a disk would keep its core for nothing.

**Test.** `crates/worker/src/compute/mod.rs::a_lane_keeps_its_share_when_steps_take_far_longer_than_their_cpu_time`
