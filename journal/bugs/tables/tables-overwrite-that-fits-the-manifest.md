# An Iceberg file that is overwritten with one of the same size is read as if it were unchanged
Kind: wrong. State: fixed.

**Showed.** A position delete file is overwritten, after a query's acceptance, with as many other positions. The query applies the new ones,
where S6 promises the old answer or `SNAPSHOT_GONE`. Iceberg forbids such an overwrite, and none of its writers makes one.

**Cause.** A manifest records no ETag and no checksum. An overwrite that keeps the size was never seen. Since [a wrong size is tolerated](tables-wrong-size-in-a-manifest.md),
neither is one of another size that keeps the number of rows, in a position delete file or in a file whose manifest lacks the sizes of some columns.
By its contents such a file is exactly like those that Spark's `rewrite_table_path` leaves.

**Fix.** A worker refuses a data or delete file that was written after the query's acceptance, by the clock of the table's store. The next query reads the new contents.
[The journal](../../overwritten-iceberg-files.md) has the ways that were weighed, and what a time cannot show [stays open](../tables-overwrite-that-keeps-its-time.md).

**Cost.** Another engine's file that is written again with the same bytes fails the queries that are under way, with a retryable error. Our own files have one more property in their footer.

**Test.** `tests/test_overwritten_files.py`; `tests/test_iceberg_manifests.py::test_an_overwrite_that_keeps_the_figures_of_a_manifest_fails_only_earlier_queries`
