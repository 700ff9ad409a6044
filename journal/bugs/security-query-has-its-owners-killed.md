# A query that gets its coordinator killed by the kernel for memory does the same to each coordinator that takes it over
Kind: crash. State: open.

**Showed.** With a silent exit built in for one query, it ends all five coordinators in turn. [A write's commit](security-commits-have-no-budget.md) really does this.
An owner's [plans](known-09-wide-scans-add-up.md) and [texts](security-18-texts-of-live-queries.md) have budgets, and so do [the descriptions of a write's files](writes-25-commit-kills-every-coordinator.md).

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md). [An abort](security-query-aborts-its-owners.md) is counted by now.

**Cause.** The kernel's kill runs no handler, so the owner says nothing. It looks like a reclaimed machine, and those are never held against a query.

**Fix.** We know of none that is safe.

- Counting silent losses would fail sound queries under churn, and every neighbour of the guilty one.
- A trace on the disk needs a successor on the same disk, and a coordinator has no folder of its own. Nor would it tell a kill for memory from any other.
- A cgroup counts such kills, but goes with its container, and names no query.
- An owner could name a query when its memory runs short. But the one in hand then need not be the one that holds the memory, and a
  coordinator that is merely too small would fail sound queries for good.

**Workaround.** Cancel the query at a coordinator that has not taken it over. A write that is committing cannot be cancelled.

**Test.** `tests/known_issues/test_faults.py::test_a_query_that_has_its_owners_killed_does_not_end_them_all`
