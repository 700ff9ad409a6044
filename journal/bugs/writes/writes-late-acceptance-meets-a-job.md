# An `UPDATE` could fail for a job if its coordinator took over three seconds to write it to the ledger
Kind: promise. State: fixed.

**Found by** holding up each step between a statement's plan and its acceptance.

**Showed.** The statement had found no compaction, and was then held up. A compaction waited three seconds for it, and committed. The statement was accepted on the old files, and failed with `COMMIT_CONFLICT`. It changed nothing.

**Cause.** A compaction cannot wait for a silent coordinator for long, since new statements wait for the compaction.

**Fix.** A compaction that gives up waiting for a coordinator first vetoes that one's writes of rows (`ledger/vetoes.rs`). The late acceptance then fails, its client gets 503, and the next try
is planned on the new files. Reads are not vetoed. A veto goes with its coordinator's heartbeat, so a statement that has been held up for a second also looks again before it is written.

That left a coordinator that is silent for over a minute, since its peers then remove its heartbeat and no compaction knows of it. A peer that removes the heartbeat now first vetoes that node's writes of rows,
if it has announced any. The veto is swept away with the announcements. Both vetoes cover the writes whose planning began in the last five minutes.

**Cost.** A coordinator that has been silent for three seconds can answer writes with 503 for up to six more.

**Test.** `tests/faults/test_auto_upkeep_faults.py::test_a_statement_that_is_slow_to_reach_the_ledger_does_not_fail_for_a_job` and `test_a_statement_whose_acceptance_is_held_up_does_not_fail_for_a_compaction`;
`crates/ledger/tests/contract/queries.rs::a_node_that_wakes_after_it_was_forgotten_cannot_accept_the_write_that_it_had_planned`
