# A query whose coordinators ran out of memory was taken over without end
Kind: crash. State: fixed.

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md).

**Showed.** [A write's commit](security-commits-have-no-budget.md) had one coordinator after another killed.

**Cause.** The kernel's kill runs no handler, so the owner said nothing. It looked like a reclaimed machine, and those are never held against a query.

**Fix.** The owner speaks before the kill. It looks at its size ten times a second, and its heartbeat says at once when that is beyond 80% of its machine. (At first [its budgets counted too](../recovery/faults-small-budgets-fail-a-query.md).)
If it then goes without a notice, each claim of one of its queries counts a crashed owner. The third fails the query. Nobody knows which query held the memory, so
the error is the retryable `OUT_OF_MEMORY`. A coordinator that is short of memory and lives fails nothing, and no number of reclaims of healthy ones does.

**Cost.** A sound query that shares three such owners with the guilty one fails too. The heartbeat has one more field, which earlier releases skip.
[A kill that comes before the heartbeat](security-query-has-its-owners-killed.md) is not counted.

**Test.** `tests/faults/test_last_moments.py::test_only_owners_that_were_short_of_memory_count_against_a_query`
