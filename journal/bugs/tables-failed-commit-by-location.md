# An Iceberg table that is read by location can show the rows of a commit that failed, unless one of the cluster's catalogs has it
Kind: wrong. State: open.

**Found by** a review of the documents.

**Showed.** PyIceberg writes the metadata file of an append, and its catalog's database refuses the commit. PyIceberg then reads one row, and Holdfast, which is given the folder, reads two (S8).

**Cause.** By location, the metadata file with the highest number is the current one. Only the catalog records whether its commit succeeded.

**Fix.** In part. Each new metadata file is checked once with the cluster's REST, Hive and Glue catalogs, under the schema and name that its folder has by default (`catalog/uncommitted.rs`).
If one still points to the file before it, the query gets `SNAPSHOT_GONE`. We do not read that earlier file instead: the catalog may have only a stale registration of another's table, which would then lose a commit.

**What is left** takes a catalog that the cluster does not know or that gives no answer within a second, or a table that was renamed or given a location of its own; and time travel, which is not checked.
No reader of the folder can tell then, and DuckDB guesses only with a setting that it calls unsafe: the file has [the same name and contents](tables/tables-10-newest-metadata-passed-over.md) either way.
A catalog's writer finishes all its files before it asks for the commit, and the commit changes only the catalog. So if the writer dies just before it or just after, the folder is the same, byte for byte.
The only rule that is never wrong refuses every catalog's table by location. Those are all that PyIceberg, Trino and a REST server write, and reading them so is promised. An option would only move the same doubt to the operator.

**Precaution.** Do not move or overwrite files that queries read. Publish new data as a finished folder, or in Iceberg through its catalog.

**Workaround.** Read the table through its catalog.

**Test.** `tests/known_issues/test_misleading_files.py::test_a_table_that_is_read_by_location_has_no_rows_of_a_failed_commit`. For what is fixed: `tests/test_misleading_folders.py::test_a_commit_that_a_catalog_has_not_made_is_not_read_by_location`
