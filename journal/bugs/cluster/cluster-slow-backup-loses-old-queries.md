# A running cluster's backup lost the whole history, and the ids of queries of any age
Kind: loss. State: fixed.

**Found by** an independent test of restores.

**Showed.** The backup's tool listed the store and copied it later. After eight sweeps the restored history was empty. After two hours old queries answered 404, and would have run again. No step reported an error.

**Cause.** The history's manifests and the archive's runs are replaced and deleted as the cluster works. Those that were listed were gone, and their successors were not listed.

**Fix.** Both are only indexes. `holdfast adopt` makes them again from the batches and the Parquet files, and names what it missed. Keeping them for longer would only have moved the limit.
An acknowledgement that came after its query was archived is in a run alone, and is lost with it.

**Test.** `tests/faults/test_restores.py::test_a_backup_that_has_missed_every_run_and_manifest_keeps_its_ids_and_its_history`; `a_copy_that_lacks_its_manifests_or_its_latest_file_keeps_each_row_that_any_file_has` in `crates/coordinator/src/history/tests.rs`
