# An `UPDATE` could fail for a job if its coordinator took over three seconds to write it to the ledger
Kind: promise. State: fixed.

**Found by** holding up each step between a statement's plan and its acceptance.

**Showed.** The statement had found no compaction, and was then held up. A compaction waited three seconds for it, and committed. The statement was accepted on the old files, and failed with `COMMIT_CONFLICT`. It changed nothing.

**Cause.** A compaction cannot wait for a silent coordinator for long, since new statements wait for the compaction.

**Fix.** A compaction that gives up waiting for a coordinator first vetoes that one's writes of rows (`ledger/vetoes.rs`). The late acceptance then fails, its client gets 503, and the next try
is planned on the new files. Reads are not vetoed. A veto goes with its coordinator's heartbeat, so a statement that has been held up for a second also looks again before it is written.

**Cost.** A coordinator that has been silent for three seconds can answer writes with 503 for up to six more.

**Test.** `tests/faults/test_auto_upkeep_faults.py::test_a_statement_that_is_slow_to_reach_the_ledger_does_not_fail_for_a_job` and `test_a_statement_whose_acceptance_is_held_up_does_not_fail_for_a_compaction`
