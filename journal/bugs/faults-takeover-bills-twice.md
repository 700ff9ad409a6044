# After a takeover, a query's bill can count the work of a running task twice
Kind: promise. State: open.

**Found by** an independent test of CPU quotas. `e79e07d1` has it too.

**Shows.** After two takeovers, `core_seconds` was 11.2 while the only worker had used 9.4 s. The rows are right.

**Cause.** An owner's logged figures include what its running attempts have reported. Its successor starts from those figures, adopts the attempts, and bills the whole of their next reports.

**A fix** must log only the attempts that have ended, or how much of each running one was billed. To pass over an adopted attempt's first report, [as quotas do](sharing/promises-takeover-charges-a-quota-twice.md), would lose all that was not logged.

**Test.** `tests/known_issues/test_lost_owners.py::test_a_bill_has_no_more_cpu_time_than_the_workers_have_used`
