# While one orphan had no room, what its lost owner had run stopped all of the account's queries
Kind: promise. State: fixed.

**Showed.** With `queries_at_once = 2` and a survivor that had no memory for all the orphans, nothing ran beside an idle worker, and
after `--stall-seconds` of 40 four accepted queries failed with `OUT_OF_MEMORY`.

**Found by** a tester of the coordinator's fixes.

**Cause.** A lost coordinator's last count held for as long as any query named it as owner. So none ran, and no room became free.

**Fix.** It holds for 40 s at most.

**Cost.** At first that was 10 s, and [the limit could be passed](../promises-unclaimed-query-is-not-counted.md).

**Test.** `crates/scheduler/src/peers.rs::what_a_lost_owner_ran_counts_only_for_a_while_if_one_of_its_queries_is_never_claimed`
