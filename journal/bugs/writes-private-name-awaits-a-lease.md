# A write that is taken over as it commits, and then fails, leaves its files for an hour or two, and after a denial its table's private name too
Kind: promise. State: open.

**Found by** the harsh check.

**Showed.** Three names with `holdfast_private_` stayed in the REST catalog, where other engines list them. They were of creations that had been taken over and had failed with `ALREADY_EXISTS`.
W5 allows that since 0.3, and the checker `catalog_is_left_clean` does not.

**Cause.** The first owner's [lease](../leases-on-files.md) has not ended. Its successor cannot tell a dead owner from one that lives on in the original of a clone.

**Fix.** In part. If the name was taken or the schema is gone, the private name [goes at once](../tombstones-of-tables.md), and the lease keeps only the files. Any other failure may be this cluster's alone, and a clone must
then be able to complete the write. So that table is [moved to a private namespace](writes/writes-hidden-table-blocks-a-drop.md) to wait. On SeaweedFS, which deletes the files with the name, it waits where it is.
A shorter lease would make [a loss](writes/writes-commit-outlasts-its-lease.md) likelier.

**Workaround.** Leave them alone. They go when the lease ends.

**Test.** `tests/known_issues/test_files.py::test_a_create_that_is_taken_over_and_denied_leaves_no_private_name`. For what is fixed: `tests/faults/test_late_requests.py::test_a_failed_create_leaves_no_name_and_after_its_lease_no_file`
and `tests/faults/test_withdrawn_tables.py`
