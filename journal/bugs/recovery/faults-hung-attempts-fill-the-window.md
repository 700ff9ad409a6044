# A long query stood still for ever once one of two workers had a hung disk
Kind: hang. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** The worker was set aside, and nothing more was launched on the sound one. With a stale key in place of the disk, the query failed.
If half of the workers were killed, nothing was launched until they were declared dead.

**Cause.** A lane's window is made of the slots of the workers that take tasks, but attempts on all others filled it too.

**Fix.** Attempts on workers that are silent, set aside or draining take no room in it.

**Test.** `crates/simulator/scenarios/hung-attempts-fill-the-window.txt`, `crates/simulator/scenarios/silent-attempts-fill-the-window.txt`
