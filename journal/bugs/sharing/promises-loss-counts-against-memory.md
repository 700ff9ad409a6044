# One lost worker made a query pass its limit on memory
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** A query that needs under 8 MB on a node failed for good under `query_max_memory_per_node` of 10 MB.

**Cause.** A blocked reader keeps its memory and gives up its place, so further readers start. The limit added them all up.

**Fix.** While an attempt is blocked it is held to the limits alone, and is not added to the others.

**Cost.** At first such an attempt was never added again, which [let readers pass the limit together](promises-blocked-readers-pass-the-memory-limit.md).

**Test.** `crates/scheduler/src/owner/query/attempts.rs::the_memory_of_a_blocked_reader_is_added_to_that_of_others_once_it_runs_again`
