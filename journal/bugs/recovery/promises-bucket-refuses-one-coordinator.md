# A statement failed for good if a catalog's bucket refused only the coordinator that it reached
Kind: promise. State: fixed.

**Showed.** Of two coordinators, one was refused by the tables' bucket but not by the store. It answered 403 `PERMISSION_DENIED`, which is not retryable,
to a query that the other accepted. One that alone might not write a warehouse failed its statements likewise.

**Found by** the fixer of another bug, reading for siblings.

**Cause.** A denial was doubted only if the store refused the node its marker too. Only a peer can tell a forbidden table from a refused node.

**Fix.** Up to four peers are asked. A submission gets 503 if one that has the same access rules can plan it. A commit is handed on if one may write
the warehouse's last record again, so [none is left in doubt](../writes/promises-denied-write-left-in-doubt.md) where nobody may write.

**Cost.** A statement that is denied is planned by those peers too, and waits 2 s at most for them. A peer that takes longer counts as denied.

**Test.** `tests/faults/test_silent_coordinators.py::test_a_denial_of_the_tables_bucket_is_final_only_if_peers_get_it_too`, and the next there;
`tests/faults/test_handovers.py::test_a_peer_commits_for_an_owner_that_alone_may_not_write_a_warehouse`
