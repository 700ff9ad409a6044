# Through REST, a coordinator that lacked a table's mount committed to its own disk, and left the table unreadable
Kind: loss. State: fixed.

**Found by** a tester of operations.

**Showed.** `CREATE TABLE` and `CREATE OR REPLACE TABLE` were `complete`, and every other coordinator answered `SNAPSHOT_GONE`. An `INSERT` failed, though a peer could have committed it.

**Cause.** A commit makes the folders that its manifests need. Only an append reads an older file.

**Fix.** On a disk, a coordinator must see the metadata file that the server names, or it leaves the commit to a peer. A new table has one only under its private name, so it is looked at
before it gets its own. If its manifest list is then not on the server's disk, the statement fails with `COMMIT_CONFLICT`.

**Cost.** One or two `stat` calls for a commit to a disk. A server with `file://` locations on a disk that no coordinator shares can no longer be written to: `CATALOG_UNAVAILABLE` says so.

**Test.** `tests/faults/test_sick_workers.py::test_a_coordinator_that_lacks_a_tables_mount_leaves_the_commit_to_another`
