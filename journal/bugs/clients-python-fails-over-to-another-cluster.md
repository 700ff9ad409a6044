# The Python client failed over to another cluster, read its rows and wrote to its tables
Kind: loss. State: fixed.

**Found by** a tester of the clients.

**Showed.** A coordinator that it had learnt of died, and one of another cluster got the address. At the next pause, an `INSERT` was complete in the wrong warehouse.

**Cause.** Nothing checked whom a learnt address belonged to.

**Fix.** A request to such an address names the node that was there, and any other answers 503. The shell learns no addresses, and nodes check each other already.

**Cost.** A coordinator that restarts at a learnt address is used only once the client has heard of it again. An earlier version ignores the header.

**Test.** `tests/clients/test_own_python.py::test_a_learnt_address_leads_to_no_other_cluster`
