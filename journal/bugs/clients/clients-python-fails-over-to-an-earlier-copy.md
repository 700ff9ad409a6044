# The Python client failed over to an earlier copy of its cluster, and wrote there
Kind: loss. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** A cluster was copied with its ledger and store, and both ran. A coordinator that the client had learnt of died, and one of the copy got its address. At the
next failover, a `CREATE SCHEMA` was complete in the copy's warehouse.

**Cause.** The client [named its cluster by the pairing](clients-python-fails-over-to-another-cluster.md) of ledger and store, which is copied with them.

**Fix.** It also names the last [stamp](../recovery/faults-18-copy-passes-the-pairing.md) of the coordinator that gave it the addresses. The ledger keeps a hundred stamps, and a coordinator refuses one that
should be among them and is not. It has them in memory, so a request does not wait for the ledger. What is left: [a copy that has the stamp too](clients-python-fails-over-to-a-copy.md).

**Cost.** The field `stamp` and the header `Holdfast-Stamp`, which earlier releases ignore, and a hundred small keys in the ledger. For half a second after a coordinator has made a stamp, its peers may answer 503
to a client that names it, and one that is cut off from the ledger does for as long as it is. A cluster that is restored from a backup is a copy too: an open connection reaches it only at the addresses that it was given, until it has asked again.

**Since then** [`holdfast adopt`](../../adopt.md) has replaced the stamps.

**Test.** `tests/clients/test_own_python.py::test_a_learnt_address_leads_to_no_copy_of_the_cluster`
