# Ended queries do not leave an etcd that has reached its quota until its alarm is disarmed
Kind: hang. State: open.

**Found by** an independent test of the operator's manual.

**Showed.** With the `NOSPACE` alarm raised, all of 30 ended queries were still in etcd after ten sweeps.

**Cause.** A query's keys may go only once a manifest names it and `cluster/purged` has been raised. Both are puts, and a full etcd takes none.

**Tried.** Nesting those two puts in a transaction, which the quota once overlooked. etcd 3.6.18 counts them at any depth.

**What a fix takes.** A purge that only deletes. The manifest would wait in the store, and deleting `cluster/purged` would stop all acceptances until somebody
has published it. Readers, backups and the previous release would all have to understand a missing mark, so it is a new format of the ledger.

**Workaround.** See that the store takes writes, then defragment etcd and disarm its alarm. If the alarm comes back, raise `--quota-backend-bytes` first. The ended queries then leave.

**Test.** `tests/known_issues/test_full_etcd.py::test_ended_queries_leave_a_full_etcd`
