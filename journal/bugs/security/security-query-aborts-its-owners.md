# A query that made its owner abort, or overflow a stack, ended every coordinator that took it over
Kind: crash. State: fixed.

**Showed.** With an abort built in for one query, it ended all five coordinators in turn. We know of no real query that does this.

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md).

**Cause.** Only an owner that panicked could say which query it had in hand. One that ended by a signal looked like a reclaimed machine,
and those are never held against a query.

**Fix.** As on a worker, a handler takes the signals of a crash. A thread notes which query it works for: in the scheduler, in a step of
planning, and in a commit. If it crashes there, the handler waits while another thread appends `CrashedOwner` to that query's log. The rest is
as for a panic: the third fails the query, and a write that is committing is first shut out of its catalog. A signal that another process has
sent blames nobody. [A kill for memory](security-owners-run-out-of-memory-in-turn.md) is counted in another way.

**Cost.** A crashing coordinator ends up to 10 s later if the ledger does not answer, and that crash is not counted. One with a single core has two
threads for its tasks.

**Test.** `tests/faults/test_poison.py`
