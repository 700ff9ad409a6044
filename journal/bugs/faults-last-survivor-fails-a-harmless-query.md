# The last coordinator fails a harmless query whose four owners were lost within seconds of each other
Kind: promise. State: open.

**Found by** an independent test of the scheduler's fixes.

**Showed.** Four of five coordinators were killed in turn under a paused result. The fifth never ran the query, and failed it with the retryable `NO_PROGRESS` after `--stall-seconds`. `8a86cb85` completed it.

**Cause.** [Probation](../probation.md) cannot tell such kills from those that a query causes, and keeps it off the last survivor.

**Fix.** Not tried. To run it there in the end would let [a query that kills its owners](security-query-has-its-owners-killed.md) end them all.

**Workaround.** Start another coordinator within `--stall-seconds`.

**Test.** `tests/known_issues/test_lost_owners.py::test_the_last_survivor_runs_a_harmless_query`
