# Each coordinator that takes over the collection of garbage visits every write of the last day again
Kind: promise. State: fixed.

**Found by** an independent test of long runs and scarce resources.

**Showed.** Six new coordinators made 606 listings for 101 writes. A lost file stayed for over 15 sweeps.

**Cause.** When a write is next due is kept only in memory.

**Fix.** For a collected write that it has not seen, a collector goes by the age of the note: it is due when that passes a power of 1.5 (`collector/visits.rs`).
That is not enough after a burst, whose writes all have about one age. So a sweep also spends no more than one period on repeated looks, and leaves the rest to the next.
A time for each write in etcd would fill etcd. The lost file was late for [a second reason](growth-first-sweep-is-slow.md) too.

**Cost.** If no coordinator collects for over three sweeps, a repeated look can be missed. A file that a paused worker wrote late then stays until the next.

**Test.** `tests/test_growth.py::test_a_new_collector_does_not_visit_the_old_writes`, and those in `crates/coordinator/src/collector/visits.rs`.
