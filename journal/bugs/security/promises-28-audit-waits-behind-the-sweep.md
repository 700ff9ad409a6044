# Audit lines, expiry and the removal of files waited behind the deletion of every expired page
Kind: promise. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Under load the sweep never got to its end. After an hour, 1,059 queries had no audit line, and 30,138 records were left in the
store.

**Cause.** One loop did everything in a fixed order, stopped at the first error, and began again, a whole period later, on each new
collector.

**Fix.** Nine duties run each by itself. The ledger says when each was last done, so a new collector does not wait. Folders are swept oldest
first and 32 at once, so a sweep that is cut short has made headway. One query's failure is reported, and stops no other's sweep.

**Cost.** About one more write to the ledger each second, under `cluster/swept.*`, and one more read by each coordinator every 2 s.

**Test.** `tests/faults/test_collector.py::test_the_audit_log_does_not_wait_for_the_pages`,
`::test_a_query_that_cannot_be_swept_holds_up_no_other`
