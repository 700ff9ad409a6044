# A folder was refused for a side folder of notes that is named like a partition
Kind: promise. State: fixed.

**Found by** an independent test of folders that `e79e07d1` reads.

**Showed.** `metadata/BILLING_PERIOD=2026-01/Manifest.json` beside `data/BILLING_PERIOD=2026-01/x.parquet` gave `NOT_SUPPORTED`.

**Cause.** Any folder with a partition's name, and only JSON or text in it, counted as a partition in another format.

**Fix.** A folder below `metadata` is no partition (`formats/folder/listing.rs`). The first fix passed over every tree without a Parquet file, and so left `eu/day=1/a.json` out of a total beside `us/day=1/a.parquet`.
Only the name tells those apart, so a side folder of another name is refused, with the remedy.

**Test.** `tests/test_misleading_folders.py::test_notes_are_no_partition_only_below_metadata`
