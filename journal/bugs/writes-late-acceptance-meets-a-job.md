# An `UPDATE` can fail for a job if its coordinator takes over three seconds to write it to the ledger
Kind: promise. State: open.

**Found by** holding up each step between a statement's plan and its acceptance.

**Showed.** The statement had found no compaction, and was then held up. A compaction waited three seconds for it, and committed. The statement was accepted on the old files, and failed with `COMMIT_CONFLICT`. It changed nothing.

**Cause.** A compaction cannot wait for a silent coordinator for long, since new statements wait for the compaction.

**Fix.** In part. A statement that has been held up for a second by its note, its ticket or a freeze looks again, and is planned again if need be. What is left is the one write to the ledger, after which its plan is fixed.

**Workaround.** Send the statement again. The error is retryable.

**Test.** `tests/known_issues/test_lake.py::test_a_statement_that_is_slow_to_reach_the_ledger_does_not_fail_for_a_job`. For what is fixed:
`tests/faults/test_auto_upkeep_faults.py::test_a_statement_whose_acceptance_is_held_up_does_not_fail_for_a_compaction`
