# A REST table that its server cannot load, as after its folder was deleted, cannot be dropped
Kind: promise. State: open.

**Found by** an independent test of [the deletion gate](../deletion-gate.md).

**Showed.** Each `DROP TABLE` got a retryable 503.

**Cause.** A `DROP` makes sure by the UUID that it drops the table which was meant, and only a load gives that.

**Fix.** Not made. The path of the missing file could stand in for the UUID, but only for a statement that was planned so: for any other, a server that has lost its disk must stay an outage.
Such a table [may stop the deletion of other files](writes/writes-deleted-table-stops-deletion.md).

**Workaround.** Drop it with another client, without a purge.

**Test.** `tests/known_issues/test_files.py::test_a_table_whose_folder_has_been_deleted_can_be_dropped`
