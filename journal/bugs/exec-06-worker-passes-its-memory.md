# One query can take a worker a fifth past `--memory`
Kind: crash. State: open.

**Showed.** A window that is ordered by a `real`, in four tasks at once, took a worker to between 113 and 126% of `--memory`. On a machine
that is a tenth larger, as docs/operations.md asks, the kernel ends it. Any memory that no pool sees will do.

**Cause.** From reading: `worker/memory/ceiling.rs` `allows` goes by the size that the guard last saw. What other tasks have been granted
since is not added, so several get the same room.

**Fix.** Requests above a hundredth of `--memory` [now reserve their room](tables-reads-get-the-same-room.md). For the rest, not
tried yet: count what was granted since the guard last looked, and refuse below 100%. Once [this window
spills](exec-07-operators-that-do-not-spill.md), the test needs other untracked memory, and says so.

**Test.** `tests/known_issues/test_exec.py::test_tasks_that_grow_at_once_keep_a_worker_within_its_machine`
