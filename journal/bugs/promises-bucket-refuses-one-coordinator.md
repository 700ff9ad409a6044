# A submission is refused for good if a catalog's bucket refuses only the coordinator that it reaches
Kind: promise. State: open.

**Showed.** Of two coordinators, one was refused by the tables' bucket but not by the store. It answered 403 `PERMISSION_DENIED`, which is not retryable,
to a query that the other accepted. Nothing runs or is written. A stable coordinator in front of it tries for itself.

**Found by** the fixer of another bug, reading for siblings.
The same goes for a commit to a warehouse that only its owner may not write: [the second denial is believed](promises-denied-write-left-in-doubt.md).

**Cause.** `coordinator/service/submit.rs` doubts a denial only if the store refuses the node its marker too.

**Fix.** Not made. Only a peer can tell a forbidden table from a refused node. But a denial by the access rules has the same code, and must not be
put to peers, whose rules may be older. So denials need a kind first. Until then, give all coordinators the same keys.

**Test.** `tests/known_issues/test_faults.py::test_a_coordinator_that_only_the_tables_bucket_refuses_fails_no_submission_for_good`
