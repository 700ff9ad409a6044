# No Iceberg table into which DuckDB 1.4 had inserted could be read
Kind: promise. State: fixed.

**Showed.** `CORRUPT_FILE`, while Trino and Spark read it.

**Cause.** Bounds and partitions were decoded by the `schema` and `partition-spec` in a manifest's header. DuckDB 1.4 puts the schema of the manifest's entries there.

**Fix.** Both come from the table's metadata, as in Java. The header's schema is used only if it equals one of the table's. Ignoring it altogether
would misread bounds once a replacement has given a field id another type and the table is rolled back.

**Test.** `tests/test_iceberg_manifests.py::test_types_and_partitions_come_from_the_table_whatever_a_manifests_header_says`
