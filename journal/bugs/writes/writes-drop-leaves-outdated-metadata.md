# A `DROP` through REST left outdated metadata files for good
Kind: promise. State: fixed.

**Found by** an independent test of the deletion of files.

**Showed.** The files that had left the table's log stayed in its folder.

**Cause.** The server's purge knows only the log, and the collector gives up on a dropped table.

**Fix.** The drop finds them through earlier logs, passes them through the gate, and deletes them once the catalog has dropped the table. A coordinator that is lost between those two steps still leaves them.

**Test.** `tests/test_shared_files.py::test_a_drop_through_rest_leaves_no_metadata_files`
