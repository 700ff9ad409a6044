# Readers that had waited for an input could together hold more than their query's limit on memory
Kind: promise. State: fixed.

**Found by** a review of the fix before it.

**Showed.** By reading. Each of them alone was still held to the limit, and the worker's own limit held.

**Cause.** [Such attempts were never added up](promises-loss-counts-against-memory.md), so that a loss fails no query. Readers that start before their input has finished wait too, on a calm fleet.

**Fix.** Under a limit on memory, a blocked reader keeps out further attempts of its stage and of later ones, as if it ran. So waiting puts no more readers on a worker, and each is added to the others again from the first report in which it has not waited.

Two other ways were weighed. To add readers up while they wait would fail a query of short tasks only after a loss, since those otherwise end between two reports. To keep out earlier stages too could keep out what the reader waits for.

**Cost.** Under such a limit, a core stays idle while its reader is blocked, unless it has other work. A reader that ends within a report of its wait is held to the limit only alone, like any short task.

**Test.** `crates/scheduler/tests/places.rs::under_a_limit_on_memory_blocked_readers_keep_out_further_readers_but_not_their_inputs`,
`crates/scheduler/src/owner/query/attempts.rs::the_memory_of_a_blocked_reader_is_added_to_that_of_others_once_it_runs_again`, `crates/simulator/scenarios/blocked-readers-under-a-limit-on-memory.txt`
