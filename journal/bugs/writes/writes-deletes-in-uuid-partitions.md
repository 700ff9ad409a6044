# Rows that were deleted from a table partitioned by a `uuid` returned in Spark
Kind: loss. State: fixed.

**Found by** an independent test of the connectors against their specifications.

**Showed.** Spark saw them under a filter on that column, and its `UPDATE` brought them back for every engine.

**Cause.** The manifest of deletes was listed with bounds in byte order. Java orders UUIDs as signed numbers, and ruled it out.

**Fix.** Such a manifest is listed without summaries of its partitions.

**Test.** `tests/test_erasure.py::test_deletes_from_partitions_by_uuid_are_listed_without_bounds`
