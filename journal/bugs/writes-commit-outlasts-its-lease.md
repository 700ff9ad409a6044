# A clone of a cluster that was started without `holdfast adopt` can delete files that the original commits
Kind: loss. State: open.

**Found by** a review of the documents.

**Showed.** A cluster is cloned while an `INSERT` runs. The original's commit to a REST catalog is held up for longer than its lease of an hour. The clone cancels the write and
deletes its files. The commit then arrives, and the table names a file that is gone (W5).

**Cause.** [The leases](../leases-on-files.md#what-it-rests-on) take a request to arrive within half an hour. They also fail if a machine's memory was cloned, or the catalog's
database was copied. The test leaves those two out.

**Fix.** Not tried. The clone could make the late commit impossible, with an empty snapshot, before it deletes. No engine's collector can see a copy of the catalog's database.

**Workaround.** Run `holdfast adopt` in a clone before it starts.

**Test.** `tests/known_issues/test_undeclared_copies.py::test_a_commit_that_arrives_after_its_lease_names_no_file_that_a_clone_has_deleted`
