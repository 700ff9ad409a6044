# A file was blamed for good without asking the workers that were set aside
Kind: promise. State: fixed.

**Showed.** One of two workers might not write, and the other was resting after a passing fault. Every `INSERT` failed with a final
`PERMISSION_DENIED`. So did one read in seven when each of two workers lacked another table.

**Found by** a tester of the coordinator's fixes.

**Cause.** Only the workers that take tasks had a say, so setting one aside completed the verdict.

**Fix.** Those that are set aside get the task too, once, unless an examination since has found them without their disk, the store or
their peers. One on which it succeeds is taken back.

**Cost.** While a worker is set aside, a file that is really bad fails its query a few seconds later, or 10 s later if the task hangs there.

**Test.** `crates/simulator/scenarios/only-resting-worker-can-write.txt`, `crates/simulator/scenarios/bad-file-beside-workers-set-aside.txt`
