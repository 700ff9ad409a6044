# After a ledger and its store were restored together, a write that was committed since could be cancelled, though its rows stayed
Kind: outcome. State: fixed.

**Found by** the fixer of [its sibling](writes-restored-ledger-deletes-files.md).

**Showed.** The backup has the write as running. If it was cancelled or failed before it looked at its table, its state said so. Through REST, one whose snapshot had expired
and whose manifest had been merged was made a second time.

**Cause.** A write that had not begun to commit was taken to have no effect, and nothing in the backup shows that it is one.

**Fix.** A coordinator asks the catalog before it takes over, cancels or fails a write that was live when it started. If the catalog has it, the write is `complete`.
A successor's commit looks in merged manifests too, in case the catalog was down at first. [A catalog that does not answer](writes-restored-while-its-catalog-is-down.md) cannot say so.

A cancel asks only while the write has no owner: a tester showed that otherwise the write was prepared meanwhile.

**Cost.** One look at the catalog for such a write. If that hangs, its takeover or cancel is up to 5 s late.

**Test.** `tests/faults/test_restored_writes.py::test_a_write_whose_rows_are_there_ends_in_no_other_way`, `::test_a_write_is_known_again_once_its_snapshot_has_expired`,
`::test_a_merged_write_is_known_again_though_the_catalog_is_down_at_its_takeover`, `::test_a_prepared_write_is_known_again_once_its_manifest_has_been_merged`, `::test_after_a_restart_a_cancel_does_not_wait_for_the_catalog_while_the_write_runs`
