# After a restore, a query that was sent again took up the outputs and acknowledgements of its first run
Kind: wrong. State: fixed.

**Found by** an independent test of restores.

**Showed.** Groups came twice, `CREATE TABLE AS` stored a mix of two runs, and another user who took the id got rows that a filter hid from them. `attach` printed 400 of 1,000 rows. A worker that had outlived the restore
offered its old outputs, or fenced every owner of the id for five minutes.

**Cause.** The store, the ledger and workers knew a query by its id alone, and a restore frees ids.

**Fix.** A restore begins a new [timeline](../../timelines.md).

**Test.** `tests/faults/test_restores.py::test_a_query_that_is_sent_again_takes_no_output_of_its_first_run`, `test_a_forgotten_id_keeps_no_acknowledgement` and `test_a_worker_that_outlives_a_restore_exits_and_the_backups_live_query_carries_on`
