# A write took up to a minute to find the one worker that had its warehouse's mount
Kind: promise. State: fixed.

**Found by** a tester of operations.

**Showed.** With 24 workers of 25 lacking the mount, an `INSERT` of one row took up to 59 s. With 12 and `--stall-seconds 10`, 7 of 64 failed
with `STORE_UNAVAILABLE` before they had been tried on the sound worker.

**Cause.** The pause after a transient failure grew to 3.2 s, to spare a service in trouble. It did so even while the task was going from one
sick worker to the next.

**Fix.** Once a probe has found the disk and the store of a worker that failed in order, the task pauses for only 0.1 s, for four tries for each
worker. Such an `INSERT` now takes about a second. The sick are not set aside while they are the majority: they can still do all other work.

**Cost.** A task that fails everywhere, for a reason that no probe shows, is tried more often before its query stalls.

**Test.** `crates/simulator/scenarios/few-sound-among-failing.txt`
