# An Iceberg file that is overwritten under a query is read if it still has the figures that its manifest records
Kind: promise. State: open.

**Showed.** A position delete file is overwritten, after a query's acceptance, with as many other positions. The query applies the new ones,
where S6 promises the old answer or `SNAPSHOT_GONE`. Iceberg forbids such an overwrite, and none of its writers makes one.

**Cause.** A manifest records no ETag and no checksum. An overwrite that keeps the size was never seen. Since [a wrong size is tolerated](tables-wrong-size-in-a-manifest.md),
neither is one of another size that keeps the number of rows, in a position delete file or in a file whose manifest lacks the sizes of some columns.
By its contents such a file is exactly like those that Spark's `rewrite_table_path` leaves.

**Fix.** Neither of these was tried. The coordinator could ask for each file's ETag before it accepts a query, at a request for each file.
Or a worker could refuse a file of another size that is newer than the query, which rests on the store's clock agreeing with the coordinator's.
With either, the next query reads the new contents.

**Test.** `tests/known_issues/test_tables.py::test_an_overwrite_that_keeps_the_figures_of_an_iceberg_manifest_is_noticed`
