# After a restore that a coordinator slept through, a ledger in a folder could name a part of the archive that the store lacked
Kind: promise. State: fixed.

**Found by** one run of `tests/faults/test_condemnation.py::test_a_coordinator_that_slept_through_a_restore_writes_nothing_to_the_ledger`, on a full machine.

**Showed.** After `holdfast adopt`, the sleeper woke and ended as it should. The next coordinator then answered 503 for five minutes: the store had lost a run of the archive.

**Cause.** The sleeper was frozen between its check of the cluster's identity and its write, and published its manifest in the restored ledger. A preloaded library that
stopped the process at that step gave the same error.

**Fix.** Each writer names the ledger's files by a path through an empty directory of its own, which is older than its check (`ledger/kv/folder_fence.rs`). `holdfast adopt` removes those
directories, so the kernel fails the late write. Making the scratch file before the check would not have covered deletions and marks. A lock would let a frozen process block the others.

**Test.** `crates/ledger/src/kv/folder.rs::a_writer_that_freezes_after_its_guard_changes_nothing_in_an_adopted_ledger`
