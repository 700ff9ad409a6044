# One query can take a worker a fifth past `--memory`
Kind: crash. State: open.

**Showed.** A window that is ordered by a `real`, in four tasks at once, took a worker to between 113 and 126% of `--memory`. On a machine
that is a tenth larger, as docs/operations.md asks, the kernel ends it. Any memory that no pool sees will do.

**Cause.** From reading: `worker/memory/ceiling.rs` `allows` went by the size that the guard last saw, so several tasks got the same
room. And its limit is above `--memory`.

**Fix.** The ceiling [now measures and reserves what it grants](tables-reads-get-the-same-room.md). It still lets tasks go to 108%,
and does not ask about those within their share. Not tried yet: refuse below 100%. Once [this window
spills](exec-07-operators-that-do-not-spill.md), the test needs other untracked memory, and says so.

**Test.** `tests/known_issues/test_exec.py::test_tasks_that_grow_at_once_keep_a_worker_within_its_machine`
