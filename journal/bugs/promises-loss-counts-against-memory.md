# One lost worker made a query pass its limit on memory
Kind: promise. State: fixed.

**Found by** an independent test of the core under faults.

**Showed.** A query that needs under 8 MB on a node failed for good under `query_max_memory_per_node` of 10 MB.

**Cause.** A blocked reader keeps its memory and gives up its place, so further readers start. The limit added them all up.

**Fix.** An attempt that has been blocked is held to the limits alone, and is not added to the others.

**Cost.** Readers that started before their input had finished are blocked too, so together they can hold more than the limit. The worker's own limit still holds.

**Test.** `crates/scheduler/src/owner/query/attempts.rs::the_memory_of_a_reader_that_has_been_blocked_is_not_added_to_that_of_the_next`
