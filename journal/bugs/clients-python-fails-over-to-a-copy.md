# The Python client can fail over to a copy of its cluster that was made since it last asked, and write there
Kind: loss. State: open.

**Found by** a review of the fixed entries.

**Showed.** A connection stays open while its cluster is stopped and copied with its ledger and store. Both then run, and a coordinator of the copy gets an address that the client has learnt.
The one that it was given does not answer, and a `CREATE SCHEMA` is complete in the copy's warehouse.

**Cause.** All that the client knows of its cluster was copied too.

**Fix.** Tried: naming the node, which refused a coordinator that had restarted. Tried: [naming a stamp](clients-python-fails-over-to-an-earlier-copy.md), which works once the client has learnt one that was made after the copy.
Before that no fix is possible: the client and the copy see just what they would if the cluster had been moved, which the client must follow. A copy also passes once it has made a hundred stamps
with higher numbers, as it cannot tell the client's from one that it has forgotten.

**Test.** `tests/known_issues/test_restores.py::test_the_python_client_does_not_fail_over_to_a_copy_that_was_made_since_it_last_asked`
