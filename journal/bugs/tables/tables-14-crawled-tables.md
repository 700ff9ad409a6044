# Partitioned Delta Lake and Hudi tables in a metastore were read as plain Parquet, and a location that was a file had no rows
Kind: wrong. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** Replaced rows were counted with the live ones.

**Cause.** Only each partition's own folder was looked at, and the listing below a file is empty.

**Fix.** The table's own folder is inspected once for each query, as a folder of `--tables` is. That also refuses an Iceberg
table and follows a stream's log. Hudi's mark in a partition is enough by itself. An empty location is asked whether it is a
file. Siblings: `recursive-directories=false` hid all these marks, and Spark's `pathGlobFilter`, `modifiedAfter` and
`modifiedBefore` were ignored and are now refused. An integer in a file may now stand for a `double` or `decimal` column, as
the documents said.

**Cost.** A listing of a partitioned table's own folder for each query, and one more request for each partition that is empty
or has folders.

**Test.** `tests/catalogs/test_clouds.py::test_a_crawled_table_is_read_as_what_its_folder_shows_it_to_be`
