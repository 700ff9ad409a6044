# A clone of a cluster that was started without `holdfast adopt` can delete the files of a table that the original creates
Kind: loss. State: fixed.

**Found by** a review of the documents.

**Showed.** A cluster is cloned while a `CREATE TABLE AS` runs in a warehouse. The original's commit is held up on its way for longer than its lease of an hour. The clone cancels the write and
deletes its files. The commit then arrives, and the table names a file that is gone (W5).

**Cause.** [The leases](../../leases-on-files.md#what-it-rests-on) of a new table take a request to arrive within half an hour. All leases also fail if a machine's memory was cloned, or the catalog's
database was copied. The test leaves those two out.

**Fix.** On a table that exists, a lease lasts until `main` has moved, after which the catalog refuses the late commit. A new table has no `main`. So in a warehouse the collector first
[records a refusal in the log](../../leases-on-files.md#in-a-warehouse), which no late commit gets past. While it cannot, the files of a new table that anybody has tried to commit stay.
Through REST a new table is renamed out of its holding before it is purged, and the late request then finds nothing to rename.

A clone of a machine's memory is the same coordinator twice, and a copy of a REST catalog's database is another catalog over the same files. No engine's collector can see either.

**Cost.** One record for each write to a warehouse that fails or is cancelled. Through REST, if a write is taken over while it commits, and then fails without a receipt, its files stay until the table's next commit.

**Test.** In `tests/faults/test_clones.py`: `test_a_new_table_that_arrives_after_its_lease_names_no_file_that_a_clone_has_deleted` and `test_a_lease_lasts_for_as_long_as_the_table_would_take_the_commit`
