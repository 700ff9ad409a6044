# One member of etcd that was restarted with `--force-new-cluster` stopped every coordinator
Kind: crash. State: fixed.

**Found by** an independent test of the ledger.

**Showed.** All coordinators exited beside a sound quorum of the other two members.

**Cause.** That flag keeps etcd's cluster id, which was all that a coordinator compared. One member's low revision counted as a rewind.

**Fix.** A member without peers is refused if `--ledger` lists three or more, and a rewind takes a majority. Compaction spares the newest revision, since etcd is said to lower its revision if it is killed while it compacts at a deletion. That was not reproduced.

**Cost.** An etcd that was shrunk to one member on purpose must be listed alone.

**Test.** `tests/faults/test_condemnation.py::test_a_member_of_etcd_that_is_forced_to_be_a_cluster_of_one_is_ignored`; the test in `crates/ledger/src/kv/etcd/revisions.rs`
