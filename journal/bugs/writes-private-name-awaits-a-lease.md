# A write that is taken over as it commits, and then fails, leaves its files and its table's private name for an hour or two
Kind: promise. State: open.

**Found by** the harsh check.

**Showed.** Three names with `holdfast_private_` stayed in the REST catalog, where other engines list them. They were of creations that had been taken over and had failed with `ALREADY_EXISTS`.
W5 allows that since 0.3, and the checker `catalog_is_left_clean` does not.

**Cause.** The first owner's [lease](../leases-on-files.md) has not ended. Its successor cannot tell a dead owner from one that lives on in the original of a clone.

**Fix.** In part. The table is [moved to a private namespace](writes-hidden-table-blocks-a-drop.md), so its schema no longer lists it and can be dropped, except on SeaweedFS. The name cannot go sooner. An empty holding is
a `CREATE`'s receipt, so the lease's holder would report a table that it never made. And once the name is gone, the files look like those of a table that has moved to another catalog, and would stay for good.
A shorter lease would make [a loss](writes-commit-outlasts-its-lease.md) likelier.

**Workaround.** Leave them alone. They go when the lease ends.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_create_that_is_taken_over_and_fails_leaves_no_private_name`
