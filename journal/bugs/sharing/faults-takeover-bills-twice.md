# After a takeover, a query's bill could count the work of a running task twice
Kind: promise. State: fixed.

**Found by** an independent test of CPU quotas. `e79e07d1` has it too.

**Showed.** After two takeovers, `core_seconds` was 17.5 while the only worker had used 11.8 s. In the simulator, 120 s of work were billed as 203. The rows were right.

**Cause.** An owner's logged figures include what its running attempts have reported. Its successor started from those figures, adopted the attempts, and billed the whole of their next reports.

**Fix.** An adopted attempt's first report is not billed, just as it is [not charged to a quota](promises-takeover-charges-a-quota-twice.md). That alone would lose what the earlier owner had not logged.
So a bill is also never less than the sum of the query's tasks, each counted once, which includes the adopted ones. Neither figure can exceed what was used.

To log only the attempts that have ended would have made a bill fall at each takeover. To log each running attempt's part would have made records grow with the fleet.

**Cost.** Work that was done after the earlier owner's last record can go unbilled, if the query has also lost or repeated attempts. Its surcharge for machines on demand always does.

**Test.** `crates/simulator/scenarios/bill-under-takeovers.txt`; `tests/test_bill.py::test_a_bill_has_no_more_cpu_time_than_the_workers_have_used`
