# A write that a Trino client cancels just as it starts can have two lines in the audit log
Kind: promise. State: open.

**Found by** a tester of the scheduler's fixes.

**Showed.** Once in 6,216 queries under faults. Both say `cancelled`, and nothing is written.

**Cause.** The cancel sees no mark of a start, and records a statement that never became a query. Then the mark lands, so the next request shuts the write out
in the ledger, which makes a query of it.

**Fix.** Not tried. The route could take the two for one if they had one time, but must go on [telling a query from a refusal](security-audit-route-drops-lines.md) under a chosen id.

**Test.** `tests/known_issues/test_security.py::test_a_write_that_trinos_client_cancels_as_it_starts_has_one_line`
