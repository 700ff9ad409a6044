# Through REST, one worker that lacked the mount failed a third of all `CREATE TABLE AS`
Kind: promise. State: fixed.

**Found by** a tester of operations.

**Showed.** Beside two sound workers, 26 of 90 failed with `COMMIT_CONFLICT`.

**Cause.** A new table had [no folder for a worker to look for](writes-worker-without-the-mount.md).

**Fix.** The coordinator makes the write's own folder before it accepts the write. The collector removes it if it stays empty. A coordinator that finds the write at its start makes it again, for a ledger that was restored.

**Cost.** A few folders are made and synced before the acceptance. They stay, empty, if that then fails. If the coordinator is the one without the mount, sound workers write nothing, and the
statement fails with `STORE_UNAVAILABLE`.

**Test.** `tests/faults/test_sick_workers.py::test_a_worker_that_lacks_a_tables_mount_leaves_the_write_to_another`;
`tests/faults/test_rest_commits.py::test_a_new_table_that_is_cancelled_before_its_first_file_leaves_no_folder`
