# The Python client can fail over to a copy of its cluster, and write there
Kind: loss. State: open.

**Found by** a review of the fixed entries.

**Showed.** A cluster is copied with its ledger and store, and both run. A coordinator that the client has learnt of dies, and one of the copy gets its address. At the
next failover, a `CREATE SCHEMA` is complete in the copy's warehouse.

**Cause.** The client [names its cluster by the pairing](clients-python-fails-over-to-another-cluster.md) of ledger and store, which is copied with them.

**Fix.** Tried: naming the node, which refused a coordinator that had restarted. A copy's coordinator starts just as one of a cluster that was moved, and the client must follow that.
Not tried: to name the stamp of the latest start, which tells them apart only if the original has had one since the copy.

**Test.** `tests/known_issues/test_restores.py::test_the_python_client_does_not_fail_over_to_a_copy_of_its_cluster`
