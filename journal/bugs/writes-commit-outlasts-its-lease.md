# A clone of a cluster that was started without `holdfast adopt` can delete the files of a table that the original creates
Kind: loss. State: open.

**Found by** a review of the documents.

**Showed.** A cluster is cloned while a `CREATE TABLE AS` runs in a warehouse. The original's commit is held up on its way for longer than its lease of an hour. The clone cancels the write and
deletes its files. The commit then arrives, and the table names a file that is gone (W5).

**Cause.** [The leases](../leases-on-files.md#what-it-rests-on) of a new table take a request to arrive within half an hour. All leases also fail if a machine's memory was cloned, or the catalog's
database was copied. The test leaves those two out.

**Fix.** In part. On a table that exists, a lease now lasts until `main` has moved, after which the catalog refuses the late commit. A new table has no `main`. The collector would have to record a refusal in the
warehouse's log, which is not built. Nothing can tell a clone of a machine's memory from its original, and no engine's collector can see a copy of the catalog's database.

**Cost.** If a write is taken over while it commits, and then fails without a receipt, its files stay until the table's next commit.

**Workaround.** Run `holdfast adopt` in a clone before it starts.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_new_table_that_arrives_after_its_lease_names_no_file_that_a_clone_has_deleted`. For what is fixed:
`tests/faults/test_clones.py::test_a_lease_lasts_for_as_long_as_the_table_would_take_the_commit`
