# Each coordinator that takes over the collection of garbage visits every write of the last day again
Kind: promise. State: open.

**Found by** an independent test of long runs and scarce resources.

**Showed.** Six new coordinators made 606 listings for 101 writes. A lost file stayed for over 15 sweeps.

**Cause.** When a write is next due is kept only in memory.

**Fix.** Not tried yet. It could follow from the write's age alone. A time for each write in etcd would fill etcd.

**Test.** `tests/known_issues/test_growth.py::test_a_new_collector_does_not_visit_every_write_at_once`.
