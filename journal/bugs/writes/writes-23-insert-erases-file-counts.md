# An `INSERT` into a table of version 1 erased the file counts of its manifests
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Spark could not merge or expire, and after an upgrade nobody could write.

**Cause.** The `iceberg` crate read the parent's list by field name, and the counts have had two names.

**Fix.** Lists are read by field id with our own Avro reader, and written with our own writer. Counts that a list lacks are taken from the
manifests, so the next `INSERT` mends a table that was damaged. A value in a field that is not Iceberg's would be dropped likewise,
so it refuses the `INSERT`.

**Test.** `tests/catalogs/test_shared_tables.py::test_version_1_is_added_to_upgraded_and_maintained`,
`tests/test_writes.py::test_counts_that_a_manifest_list_lacks_are_made_good`
