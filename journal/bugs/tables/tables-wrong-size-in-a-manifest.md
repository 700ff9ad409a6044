# A file whose size in its manifest was wrong gave `SNAPSHOT_GONE` for ever
Kind: promise. State: fixed.

**Showed.** Spark's `rewrite_table_path` leaves such position delete files when it copies a table.

**Cause.** Any other size was taken for an overwrite.

**Fix.** The file is read to its real end if its footer has the manifest's number of rows and, where all are recorded, its sizes of columns. Position
deletes are held only to their rows, since that procedure changes their paths. Any other file was overwritten, and the error gives both sizes.
An overwrite that keeps those figures is [told by its time](tables-overwrite-that-fits-the-manifest.md).

**Test.** `tests/test_iceberg_manifests.py::test_files_are_read_to_their_real_end_whatever_size_the_manifest_records`
