# One coordinator that the store refused stopped all collection, and the audit log
Kind: promise. State: fixed. Also: promises-18

**Found by** an outside check of `6e38e5b`.

**Showed.** A sound peer never swept.

**Cause.** The turn went with the heartbeat, whether or not sweeps succeeded.

**Fix.** A duty that is overdue by the ledger falls to the next coordinator, and then the next. That also covers a collector that is slow,
or that lacks a write's catalog.

**Cost.** While a sweep keeps failing, every coordinator tries it.

**Test.** `tests/faults/test_collector.py::test_a_peer_sweeps_for_a_coordinator_that_the_store_refuses`
