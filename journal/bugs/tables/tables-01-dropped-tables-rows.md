# A table that was dropped and made again gave the dropped table's rows
Kind: wrong. State: fixed. Also: writes-14

**Found by** an outside check of `6e38e5b`.

**Showed.** With catalogs that name metadata files `v1`, `v2` and so on: SeaweedFS, and Apache's server over Hadoop's.

**Cause.** Snapshots were cached by the file's name.

**Fix.** The key has a hash of the metadata that the catalog sent. Where only a name is sent (Hive Metastore, Glue, a warehouse), it has
the file's ETag, size and time, and by location those of every metadata file. Siblings: manifests, footers and data were cached by path
and snapshot id, which a writer that counts from 1 uses again. The table's UUID is now part of those keys, and a manifest's length and
sequence number too.

**Cost.** One more request for each query of an Iceberg table in a metastore or a warehouse.

**Test.** `crates/formats/src/iceberg/tests.rs::a_metadata_file_whose_name_is_used_again_is_read_again`.
The random search `tests/test_random_tables.py::test_random_lifetimes_of_tables_on_warm_caches` finds it on `6e38e5b`, at the fifth change of seed 0.
