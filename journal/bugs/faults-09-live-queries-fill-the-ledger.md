# One user can fill the ledger with the later records of live queries
Kind: hang. State: open.

**Showed.** A user whose share was 1 MiB filled an etcd of 32 MiB with about seventy paused queries, whose stages held long literals. From
then on nobody's query was accepted. Paused queries also add a record every 10 s each.

**Cause.** Only an acceptance is charged to `LedgerQuota`. `coordinator/driver/effects.rs` `append` always allows a record its 128 KiB.

**Fix.** Not tried yet. Charge every record, and send those beyond the share to the store. Write no idle checkpoints while a query is
paused.

**Test.** `tests/known_issues/test_faults.py::test_the_later_records_of_live_queries_count_against_a_users_share`
