# Each reclaim adds a little to the CPU time of a broadcast join, so that many can pass a tight limit
Kind: promise. State: open.

**Found by** an independent test of the scheduler's fixes.

**Showed.** A join that takes 315 ms of CPU time took about 740 ms after eight reclaims. `8a86cb85` took 2,400 to 3,300 ms.

**Cause.** Mostly that a new worker is cold. In three rounds on a busy machine the join took 179 to 409 ms on a warm worker, 611 to 852 ms on one new worker, and 709 to 851 ms with eight reclaims.
[The builds of the table](sharing/promises-reclaims-count-against-cpu.md) count once, and each further worker added about 6 ms outside them.

**Fix.** Not tried. Nothing says what a task would have taken on a warm worker.

**Workaround.** Set `query_max_cpu_time` by a cold run, and leave room.

**Test.** None yet: the excess is no larger than what a busy machine adds to a measure of CPU time.
