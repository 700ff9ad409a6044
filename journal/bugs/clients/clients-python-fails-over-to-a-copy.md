# The Python client could fail over to a copy of its cluster that was made since it last asked, and write there
Kind: loss. State: fixed.

**Found by** a review of the fixed entries.

**Showed.** A connection stays open while its cluster is stopped and copied with its ledger and store. Both then run, and a coordinator of the copy gets an address that the client has learnt.
The one that it was given does not answer, and a `CREATE SCHEMA` is complete in the copy's warehouse.

**Cause.** All that the client knows of its cluster was copied too.

**Fix.** Tried: naming the node, which refused a coordinator that had restarted. Tried: [naming a stamp](clients-python-fails-over-to-an-earlier-copy.md), which works once the client has learnt one that was made after the copy.
Before that the client and the copy see just what they would after a move, so the operator must say which it is. A copy now starts only after
[`holdfast adopt`](../../adopt.md), which gives it a new id.

**Test.** `tests/clients/test_own_python.py::test_a_learnt_address_leads_to_no_copy_of_the_cluster`
