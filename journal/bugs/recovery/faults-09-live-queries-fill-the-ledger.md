# One user can fill the ledger with the later records of live queries
Kind: hang. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A user whose share was 1 MiB filled an etcd of 32 MiB with about seventy paused queries, whose stages held long literals. From
then on nobody's query was accepted. Paused queries also add a record every 10 s each.

**Cause.** Only an acceptance is charged to `LedgerQuota`. `coordinator/driver/effects.rs` `append` always allows a record its 128 KiB.

**Fix.** Every record is charged, also under a successor, and those beyond the share go to the store. The limit for a position is fixed at
its first try, since a record that is sent again must be the same bytes. Small records always stay in the ledger, so a user whose live
queries have a quarter of the share on one coordinator is refused there. Idle checkpoints wait for a fiftieth of the query's age, so 12
hours make about 270 of them, and not 4,300.

**Cost.** Beyond the share, each large record waits for the store.

**Test.** `tests/test_bounds.py::test_the_later_records_of_live_queries_go_to_the_store_too`
