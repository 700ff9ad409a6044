# An etcd at its quota was never compacted, so the documented cure failed
Kind: hang. State: fixed.

**Found by** an independent test of the operator's tools.

**Showed.** Nine tenths of etcd were old revisions. `etcdctl defrag` freed nothing, and every submission got 503.

**Cause.** Duties fall due by the ledger's clock, which stands still while etcd refuses heartbeats.

**Fix.** For compaction, the time for which that clock has stood still counts too.

**Test.** `tests/faults/test_condemnation.py::test_an_etcd_that_is_full_is_still_compacted`
