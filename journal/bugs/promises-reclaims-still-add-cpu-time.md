# Each reclaim adds a little to the CPU time of a broadcast join, so that many can pass a tight limit
Kind: promise. State: open.

**Found by** an independent test of the scheduler's fixes.

**Showed.** A join that takes 315 ms of CPU time took about 740 ms after eight reclaims. `8a86cb85` took 2,400 to 3,300 ms.

**Cause.** Not known. [The builds of the table](promises-reclaims-count-against-cpu.md) count once, but each new worker spends about 50 ms outside them.

**Fix.** Not tried.

**Workaround.** Leave room in `query_max_cpu_time`.

**Test.** None yet: the excess is no larger than what a busy machine adds to a measure of CPU time.
