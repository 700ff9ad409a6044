# A query of one task never ended on a worker whose reads of the tables hung
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** The worker passed every probe, and no second attempt was started beside two idle workers.

**Cause.** A straggler was judged by its stage's finished tasks, and a stage of one task has none.

**Fix.** An attempt whose reports show it waiting for the store for 10 s, with no byte and no CPU time, gets a rival, unless
its worker is working off a queue for the store. Each further rival waits twice as long. Two such hangs in a row that end
well elsewhere set the worker aside. If every worker hangs, the query fails with `STORE_UNAVAILABLE` after `--stall-seconds`.
An upload of pages that hangs is the same to this rule.

**Test.** `crates/simulator/scenarios/hung-tables.txt`,
`tests/faults/test_sick_workers.py::test_a_task_whose_reads_of_a_table_hang_is_started_elsewhere`
