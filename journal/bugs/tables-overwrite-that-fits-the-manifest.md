# An Iceberg file that is overwritten with one of the same size is read as if it were unchanged
Kind: wrong. State: open.

**Showed.** A position delete file is overwritten, after a query's acceptance, with as many other positions. The query applies the new ones,
where S6 promises the old answer or `SNAPSHOT_GONE`. Iceberg forbids such an overwrite, and none of its writers makes one.

**Cause.** A manifest records no ETag and no checksum. An overwrite that keeps the size was never seen. Since [a wrong size is tolerated](tables-wrong-size-in-a-manifest.md),
neither is one of another size that keeps the number of rows, in a position delete file or in a file whose manifest lacks the sizes of some columns.
By its contents such a file is exactly like those that Spark's `rewrite_table_path` leaves.

**Fix.** In part. A worker refuses a file of another size if the store says that it was written after the query's acceptance. The next query reads the new contents.
That compares the store's clock with a coordinator's, but only for a file whose size is already wrong. If the coordinator's is ahead, an overwrite within that
difference of the acceptance is read, as a query sent that much later would read it. If it is behind, a fresh copy gives a retryable error for that long.
Asking for each file's ETag before acceptance needs no clock, but costs a request for each file, and cannot work for scans that workers plan.
An overwrite that keeps the size is still not seen: the format has nothing to see it by.

We designed a check of every file's time, and did not build it. A wrong clock can be ruled out, by asking that the file be later than the snapshot's manifest list too, by the store's own clock.
But a worker that has not seen the file before cannot tell other bytes from the same bytes written again. Size, figures and time are alike for both, and it knows no earlier ETag.
The same bytes come in ordinary use: by a repeated upload that arrives late, a restore, or a change of storage class. The check would fail running statements for those, to catch a writer that breaks Iceberg's rules,
and whose rows the next query would read all the same.

**Workaround.** Never overwrite an Iceberg table's files. No Iceberg writer does.

**Test.** `tests/known_issues/test_misleading_files.py::test_an_iceberg_file_that_is_overwritten_at_its_size_gives_the_old_answer_or_an_error`. For what is fixed:
`tests/test_iceberg_manifests.py::test_an_overwrite_that_keeps_the_figures_of_a_manifest_fails_only_earlier_queries`
