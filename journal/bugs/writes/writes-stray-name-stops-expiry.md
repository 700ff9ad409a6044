# A file with a Latin-1 name in a folder of tables stopped expiry in every catalog
Kind: promise. State: fixed.

**Found by** an independent test of the deletion of files.

**Showed.** `expire_snapshots` of a warehouse's table stalled, and failed with `STORE_UNAVAILABLE`.

**Cause.** The gate lists each table's folder, and took the lasting error of that listing for an outage.

**Fix.** The root and each table's folder are listed for their folders alone, without names that no path can have and links that loop. Such an entry within a `metadata` folder still stops deletions.

**Test.** `tests/test_shared_files.py::test_a_stray_file_in_a_folder_of_parquet_files_stops_no_expiry_elsewhere`
