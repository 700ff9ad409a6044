# After a restore, a committed `INSERT` said that nothing was written if its renamed table answered 503
Kind: outcome. State: fixed.

**Found by** a tester of operations.

**Showed.** It failed with the retryable `COMMIT_CONFLICT`, and the table had its rows.

**Cause.** A commit that had sent no request passed over the tables that it could not load.

**Fix.** One that was taken over waits for them, as one in doubt does.

**Cost.** If its table is gone and another is broken, it fails only after `--stall-seconds`.

**Test.** `tests/faults/test_restored_writes.py::test_a_renamed_table_that_does_not_answer_is_waited_for`
