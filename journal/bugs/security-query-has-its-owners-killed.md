# A query that gets its coordinator killed before that can report a shortage of memory does the same to each coordinator that takes it over
Kind: crash. State: open.

**Showed.** With a silent exit built in for one query, it ends all five coordinators in turn. No real statement is known to do this: it would have to pass every budget,
and fill the last fifth of a machine in the tenth of a second and the one write to etcd that a report takes.

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md). [An abort](security-query-aborts-its-owners.md) and
[a shortage that was reported](security-owners-run-out-of-memory-in-turn.md) are counted by now.

**Cause.** The owner says nothing. It looks like a reclaimed machine, and those are never held against a query.

**Fix.** None is possible while reclaims use up no retries. Such a query leaves the same log and the same heartbeats as a sound one whose owners are each reclaimed
just after their claim, so any rule that stops the one stops the other. A pause between takeovers would slow the losses, and end none.

**Workaround.** Cancel the query at a coordinator that has not taken it over. A write that is committing cannot be cancelled.

**Test.** `tests/known_issues/test_faults.py::test_a_query_that_has_its_owners_killed_does_not_end_them_all`
