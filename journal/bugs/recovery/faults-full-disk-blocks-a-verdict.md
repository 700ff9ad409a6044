# A worker whose disk was full kept a bad file from being blamed
Kind: promise. State: fixed.

**Found by** the fixer of the canvass, and a reviewer of its scenario.

**Showed.** In the simulator, a query on a file that nobody may read did not fail within 30 s. It got a retryable error after `--stall-seconds`.

**Cause.** A file is blamed once every worker has been asked, and one that takes tasks and fails each with `DISK_FULL` never answers.

**Fix.** A worker counts as asked once it has failed the task with `DISK_FULL` or `DISK_FAILED` over 10 s, or a third of `--stall-seconds`
if that is less. A few failures are not enough: a neighbour's spill may fill a disk for a moment. Nor does it count while all the witnesses
are set aside, as they are when a probe shows that it can read what they cannot.

The verdict still took over 30 s on 3 seeds of 40, and on 7 after a change to stealing had moved them: the pauses between its twenty tries
grew to 3.2 s. A task that has been refused a file now pauses 0.8 s at most, and none of 100 seeds is late.

**Cost.** If the only workers that may write a table have full disks for that long, the write fails with the others' `PERMISSION_DENIED`,
where it used to wait. It [still waits](faults-file-blamed-by-part-of-the-fleet.md) if its owner has lately seen them do what the others were refused.
By now [it waits without that too](faults-denial-while-the-only-writer-is-sick.md).

**Test.** `crates/simulator/scenarios/bad-file-beside-a-full-disk.txt`, `crates/simulator/scenarios/bad-file-beside-a-full-disk-in-large-fleet.txt`,
`crates/simulator/scenarios/only-reader-has-a-full-disk.txt`, `crates/simulator/scenarios/only-writer-has-a-full-disk.txt`
