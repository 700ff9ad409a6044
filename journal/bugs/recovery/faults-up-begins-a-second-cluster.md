# `up` began a second cluster while its disk was not mounted
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** The coordinators exited, and their replacements made a new ledger, store and warehouse beneath the mount. Accepted queries answered 404, and writes that were
complete were gone once the disk was back.

**Cause.** To a node, an empty folder is a new ledger. `up` knew better, and did not look.

**Fix.** Once `up` has seen the pairing of a ledger in a folder, it starts no node unless that is still there (`up/ledger_guard.rs`). It says why, and carries on when the
disk is back. A node that something else starts [cannot know](../writes/writes-new-ledger-without-the-mount.md).

**Cost.** To give a running `up` a new ledger, start it again.

**Test.** `tests/test_up.py::test_no_second_cluster_is_begun_while_the_ledgers_disk_is_away`
