# A query that gets its coordinator killed before that can report a shortage of memory does the same to each coordinator that takes it over
Kind: crash. State: fixed.

**Showed.** With a silent exit built in for one query, it ends all five coordinators in turn. No real statement is known to do this: it would have to pass every budget,
and fill the last fifth of a machine in the tenth of a second and the one write to etcd that a report takes.

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md). [An abort](security-query-aborts-its-owners.md) and
[a shortage that was reported](security-owners-run-out-of-memory-in-turn.md) are counted by now.

**Cause.** The owner says nothing. It looks like a reclaimed machine, and those are never held against a query.

**Fix.** We had argued that none is possible, since such a query leaves the same log as one whose owners are reclaimed. But the owners can [make an experiment](../../probation.md):
after three such losses the next one holds the query before it runs it, for longer each time. Once that is `--stall-seconds`, it ends with the retryable `NO_PROGRESS`.

**Cost.** By default the query [still takes seven coordinators with it](../security-query-kills-its-owners-late.md), within three minutes. A sound query waits 2 s after its third quick loss of an owner.
A new kind of log entry, which earlier versions skip. A kill that comes before the claim is written leaves no trace, and is not counted.

**Test.** `tests/faults/test_poison.py::test_a_query_that_has_its_owners_killed_does_not_end_them_all`, `crates/simulator/scenarios/owners-vanish-as-they-begin.txt`,
`crates/simulator/scenarios/owners-vanish-whatever-the-query-does.txt`
