# A worker that lacked a table's mount wrote to its own disk, and the `INSERT` was `complete`
Kind: loss. State: fixed.

**Showed.** On a shared file system. From then on the whole table was unreadable.

**Cause.** A worker makes the folders that its files need, and nobody looked whether the files had arrived.

**Fix.** [A commit lists its files first](writes-restored-ledger-deletes-files.md). And so that such a worker fails only its attempt, a write to a disk names a path that its coordinator
has seen: a warehouse's `_catalog`, or else the table's `metadata`. A worker that lacks it writes nothing. A warehouse's very first write has no such
folder, and fails with `COMMIT_CONFLICT`. [A new table through REST](writes-new-table-without-the-mount.md) is given one. Taking any folder on the way to the files failed sound writes, as a tester found: the collector removes those that it empties.

**Cost.** A write's plan has a new field, and a worker makes one `stat` for each file on a disk.

**Found by** a tester of operations.

**Test.** `tests/faults/test_sick_workers.py::test_a_worker_that_lacks_a_tables_mount_leaves_the_write_to_another`;
`tests/faults/test_rest_commits.py::test_a_write_needs_no_folder_that_the_collector_may_remove`
