# Ended queries did not leave an etcd that had reached its quota until its alarm was disarmed
Kind: hang. State: fixed.

**Found by** an independent test of the operator's manual.

**Showed.** With the `NOSPACE` alarm raised, all of 30 ended queries were still in etcd after ten sweeps.

**Cause.** A query's keys may go only once a manifest names it and `cluster/purged` has been raised. Both are puts, and a full etcd takes none.

**Tried.** Nesting those two puts in a transaction, which the quota once overlooked. etcd 3.6.18 counts them at any depth.

**Fix.** A purge that only deletes (`ledger/archive/deferred.rs`). Deleting `cluster/purged` stops all acceptances and publications, and sends readers to the store, where the next manifest is
created once. When etcd takes puts again, any coordinator publishes that manifest and sets the mark.

A chain of manifests in the store was weighed. It needs a way to close the chain, and no query can end while etcd is full, so one is enough. A second key in place of the missing mark
would add a condition to every acceptance.

**Cost.** An earlier release does not understand the missing mark. So this is not done while the ledger has a heartbeat of another version, and none may start until the alarm has been disarmed and this release has run.

**Test.** `tests/faults/test_full_etcd.py`, and the seeded races of `crates/ledger/src/archive/simulation.rs`, whose etcd now fills up and empties at random
