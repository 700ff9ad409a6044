# The Python client failed over to another cluster, read its rows and wrote to its tables
Kind: loss. State: fixed.

**Found by** a tester of the clients.

**Showed.** A coordinator that it had learnt of died, and one of another cluster got the address. At the next pause, an `INSERT` was complete in the wrong warehouse.

**Cause.** Nothing checked whom a learnt address belonged to.

**Fix.** A request to such an address names the cluster, by the pairing of its ledger and store, and any other answers 503. The first fix named the node, and a tester found that it then refused one that had restarted. The shell learns no addresses, and nodes check each other already.

**Cost.** One more header. An earlier version ignores it, and a cluster that was copied with its ledger and store [has the same pairing](clients-python-fails-over-to-an-earlier-copy.md).

**Test.** `tests/clients/test_own_python.py::test_a_learnt_address_leads_to_no_other_cluster`
