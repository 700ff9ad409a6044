# Three plain kills of coordinators with small budgets failed a query with `OUT_OF_MEMORY`
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults, by reading.

**Showed.** Coordinators whose four budgets were together less than their size were killed in turn, on a machine with plenty of memory. The third kill failed their query.

**Cause.** A coordinator [said that it was short of memory](../security/security-owners-run-out-of-memory-in-turn.md) once it was larger than those budgets. But they leave out its caches of metadata and all that it needs when idle, so with small ones it said so all the time.

**Fix.** Only 80% of its machine or container counts.

**Cost.** A coordinator that shares its machine can be killed for memory below that mark. That then looks like a reclaim, and only [probation](../../probation.md) counts it.

**Test.** `tests/faults/test_last_moments.py::test_only_owners_that_were_short_of_memory_count_against_a_query`
