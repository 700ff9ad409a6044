# A query that has its owners aborted, or killed for memory, ends every coordinator that takes it over
Kind: crash. State: open.

**Showed.** With an abort built in for one query, it ended all five coordinators in turn. We know of no real query that does this.

**Found by** the fixer of [the same for a panic](security-query-crashes-its-owners.md).

**Cause.** Only an owner that panics can say which query it had in hand. One that ends without a word looks like a reclaimed machine, and those are
never held against a query.

**Fix.** Not made. Counting such losses would fail sound queries under churn, and every neighbour of the guilty one. Until then, cancel the query: any
coordinator that has not claimed it can.

**Test.** `tests/known_issues/test_faults.py::test_a_query_that_aborts_its_owners_does_not_end_them_all`
