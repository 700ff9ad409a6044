# A folder was refused for a side folder of notes that is named like a partition
Kind: promise. State: fixed.

**Found by** an independent test of folders that `e79e07d1` reads.

**Showed.** `metadata/BILLING_PERIOD=2026-01/Manifest.json` beside `data/BILLING_PERIOD=2026-01/x.parquet` gave `NOT_SUPPORTED`.

**Cause.** Any folder with a partition's name, and only JSON or text in it, counted as a partition in another format.

**Fix.** It counts only if there is a Parquet file below the folder at which its partitions begin (`formats/folder/listing.rs`). So `day=2/a.json` beside `day=1/a.parquet` is still refused, at any depth.

**Test.** `tests/test_misleading_folders.py::test_notes_are_a_partition_only_within_the_tree_of_the_parquet_files`
