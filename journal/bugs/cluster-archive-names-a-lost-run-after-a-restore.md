# After a restore that a coordinator slept through, a ledger in a folder can name a part of the archive that the store lacks
Kind: promise. State: open.

**Found by** one run of `tests/faults/test_condemnation.py::test_a_coordinator_that_slept_through_a_restore_writes_nothing_to_the_ledger`, on a full machine.

**Showed.** After `holdfast adopt`, the sleeper woke and ended as it should. The next coordinator then answered 503 for five minutes: the store had lost a run of the archive.

**Cause.** Not proved. The sleeper was probably frozen within a write to the folder, after its check of the cluster's identity, and published its manifest in the restored ledger.

**Fix.** None yet.

**Workaround.** Kill every coordinator before a restore. If it has happened, stop the cluster and run `holdfast adopt` again.

**Test.** None fails steadily, as nothing can freeze a coordinator at that step.
