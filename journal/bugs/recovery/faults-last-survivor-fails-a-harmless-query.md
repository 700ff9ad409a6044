# The last coordinator failed a harmless query whose four owners were lost within seconds of each other
Kind: promise. State: fixed.

**Found by** an independent test of the scheduler's fixes.

**Showed.** Four of five coordinators were killed in turn under a paused result. The fifth never ran the query, and failed it with the retryable `NO_PROGRESS` after `--stall-seconds`. `8a86cb85` completed it.

**Cause.** [Probation](../../probation.md) cannot tell such kills from those that a query causes, and kept it off the last survivor.

**Fix.** That rule is gone. The last survivor holds the query for as long as any other owner would, here 8 s, and then runs it.

**Cost.** A query that does kill its owners [can end the last one too](../security-query-kills-its-owners-late.md). No real statement is known to do that, while machines are lost every day.

**Test.** `crates/simulator/scenarios/owners-vanish-but-for-the-last.txt`; `tests/faults/test_lost_owners.py`
