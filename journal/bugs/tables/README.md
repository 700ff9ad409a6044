# Fixed bugs: Reading tables

`make docs` writes this page from [the entries](../README.md).

## Lost or damaged data
- [The manifest list of an append without totals lost rows in silence when it was cut between two blocks](tables-cut-list-of-an-append.md)
- [A manifest list that was cut between two blocks lost rows silently if its snapshot had neither totals nor a parent](tables-cut-list-without-totals.md)
- [An equality delete of the partition 0.0 also deleted from the partition -0.0](tables-delete-crosses-to-minus-zero.md)

## Wrong answers
- [A folder of Databricks gave replaced and uncommitted rows, and ids beyond 2⁵³ merged if another file had doubles](known-08-databricks-and-large-integers.md)
- [A `uuid` column was `varbinary`, so that `TRY_CAST` to text was NULL](known-12-uuid-reads-as-bytes.md)
- [A table that was dropped and made again gave the dropped table's rows](tables-01-dropped-tables-rows.md)
- [Rows in a manifest of version 1 were deleted by an older equality delete](tables-05-v1-manifest-and-older-deletes.md)
- [Spark's `TIMESTAMP_NTZ` of the year 1000 moved five days if it shared a struct with an INT96](tables-06-calendar-for-each-leaf.md)
- [A Parquet interval of 597 hours or more was negative](tables-07-long-interval-turns-negative.md)
- [Durations of pandas and Polars were cut to milliseconds, and other values were rounded on their way in](tables-08-values-changed-on-the-way-in.md)
- [A Spark stream's files were read before its first batch had committed](tables-09-uncommitted-stream-files.md)
- [A table that was read by location gave an older commit if its newest metadata file had an unusual name](tables-10-newest-metadata-passed-over.md)
- [A flipped bit in a row group's count of rows lost rows without an error](tables-11-damaged-row-counts.md)
- [The initial default of a double column was one bit off](tables-12-double-default-off-by-one-bit.md)
- [On a disk, a file named `batch#2` was left out, and one rewritten with its old size and time gave its old rows](tables-13-names-and-versions-on-a-disk.md)
- [Partitioned Delta Lake and Hudi tables in a metastore were read as plain Parquet, and a location that was a file had no rows](tables-14-crawled-tables.md)
- [Rows vanished from filters and joins where a file's minimum was above its maximum](tables-15-impossible-bounds.md)
- [Nested Iceberg fields were NULL if a file's embedded Arrow schema lacked their ids](tables-16-field-ids.md)
- [A REST catalog that throttled with a 400, or had got a new prefix, read as empty](tables-any-400-is-an-absence.md)
- [NULLs in Parquet's encoding `BIT_PACKED` landed on other rows](tables-bit-packed-levels.md)
- [A CSV column with both `1.1` and `1.10` became a double, which made them one value](tables-csv-merges-versions.md)
- [A cut manifest list without totals was read, carried on by an `INSERT`, and its lost files expired](tables-cut-list-of-an-overwrite.md)
- [An Iceberg table's `data/` folder, named as a table of its own, gave deleted rows](tables-data-folder-as-a-table.md)
- [`md5` gives one digest for texts that differ only in bytes that are not UTF-8](tables-digest-of-a-replaced-text.md)
- [Rows that DuckDB had deleted came back if the table's partitioning had changed since they were written](tables-duckdbs-deletes-after-a-new-spec.md)
- [A DuckLake table's folder gave deleted rows, and rows of NULLs](tables-ducklake-read-as-parquet.md)
- [An error with the status 200 ended a bucket's listing, and rows went missing](tables-error-with-200-ends-a-listing.md)
- [Timestamps beyond 2⁶¹ milliseconds all read as one time](tables-far-off-milliseconds.md)
- [A selective query gave a damaged integer that lay outside the bounds in its footer](tables-fetched-pages-skip-the-check-of-bounds.md)
- [A CSV file without a header lost its first row, and a header could be read as a row](tables-first-row-is-taken-for-a-header.md)
- [A partition's folder cut the time in its file, and two texts became one timestamp](tables-folder-names-change-times.md)
- [A table's folder that was swapped by a rename gave a mix of both versions, or a part of one](tables-folder-swapped-while-listed.md)
- [A Hive table lacked the rows of files whose names end like a note's](tables-hive-files-named-like-notes.md)
- [A partitioned Hive table whose folder was swapped behind the metastore's back gave a part of its rows](tables-hive-folder-swapped.md)
- [Hive's summer timestamps after 2099 were an hour off](tables-hive-summer-after-2099.md)
- [A Hive table that was swapped by `RENAME` as a query was planned gave no rows, or a part of them](tables-hive-table-renamed-while-planned.md)
- [Hive's timestamps were off by its writer's time zone](tables-hive-time-zone.md)
- [An Iceberg table whose metadata lies elsewhere was read as plain Parquet, with its deleted rows](tables-iceberg-data-read-as-parquet.md)
- [A file that is imported after a column's name was used again is read by the name's first meaning](tables-import-after-a-name-is-used-again.md)
- [A condition on a decimal lost the rows of a migrated file with another scale](tables-imported-bounds-in-another-scale.md)
- [A condition on a time lost the rows of files in milliseconds that Spark's `add_files` had imported](tables-imported-bounds-in-another-unit.md)
- [A condition on a time lost the rows of an imported file whose nanoseconds all lie within 107 days of 1970](tables-imported-nanoseconds-of-1970.md)
- [Text that is not UTF-8 was ordered as U+FFFD, and failed a copy](tables-invalid-text-is-misordered.md)
- [A REST catalog's refusal of a later page ended its listing](tables-later-page-of-a-rest-listing.md)
- [After Trino's `migrate` or `add_files`, a column whose name in the files has a capital was NULL](tables-migrated-names-with-capitals.md)
- [An Iceberg file that is overwritten with one of the same size is read as if it were unchanged](tables-overwrite-that-fits-the-manifest.md)
- [In a plain folder, the partition `zip=007` is read as the number 7](tables-partition-loses-its-zeros.md)
- [A partition with only JSON files was left out of a total, and sound files of other formats were called corrupt](tables-partition-of-another-format.md)
- [A partition that was set aside as `_day=..` or staged as `_tmp_day=..` was read too](tables-partition-that-is-set-aside.md)
- [The partition folders `zip=00501` and `zip=501` were one value, and `k=1e-7` was text](tables-partition-values.md)
- [`ILIKE 's%'` found Latin-1 text that begins with `Æ`, and `LIKE '%!%' ESCAPE '!'` missed text that is not UTF-8](tables-pattern-saw-an-escaped-text.md)
- [An index that pandas stored as a range was NULL beside other files' values](tables-range-index-of-pandas.md)
- [A coordinator with a stale key listed no columns](tables-refused-credentials-empty-a-listing.md)
- [Three kinds of Spark's tables in a Hive Metastore were misread](tables-spark-describes-it-otherwise.md)
- [Spark's intervals in a folder of Parquet files were read as integers](tables-spark-intervals.md)
- [`"$file_modified_time"` stayed old after a file was written again with the same bytes](tables-stale-file-modified-time.md)
- [The wrong statistics of an old pyarrow still lost rows in a file without an Arrow schema, and in an imported one](tables-statistics-of-old-categories-elsewhere.md)
- [Conditions lost rows in categories of text that pyarrow wrote before version 11](tables-statistics-of-old-categories.md)
- [A row whose fields lacked ids, in a file whose columns had them, read as NULLs](tables-subfields-without-ids.md)
- [Texts that differ only in bytes that are not UTF-8 are equal, and a copy stores U+FFFD for those](tables-texts-that-differ-in-invalid-bytes.md)
- [A listing that was cut short without a token was taken for complete](tables-truncated-listing.md)
- [Valid text with some of Unicode's last code points could be taken for text that is not UTF-8](tables-valid-text-taken-for-escaped.md)
- [After `integer` was widened to `bigint`, conditions missed the least integers in a `truncate` partition](tables-widened-truncate-partition.md)
- [A condition on a time lost the rows of an `hour` partition that had wrapped round](tables-wrapped-hour-partition.md)

## A node ends
- [A Parquet file of 4 kB with a deep schema ended any node that read its footer](tables-02-deep-parquet-schema.md)
- [A row group of 2 GB, or 60 million equality deletes, took each worker to three times its `--memory`](tables-03-valid-table-outgrows-workers.md)
- [Small Parquet files that declared huge sizes made a coordinator or every worker allocate gigabytes](tables-04-sizes-that-parquet-declares.md)
- [The footers of one table end a coordinator, though each is within its limit](tables-footers-of-one-plan-add-up.md)
- [Reads that asked for memory at the same moment took a worker to twice its `--memory`](tables-reads-get-the-same-room.md)

## A query or a node is stuck
- [A table with 1,400 data files and 1,400 equality delete files broke its worker's link again and again](tables-00-many-delete-files.md)
- [A scan could hang if another failed or was cancelled while it loaded their shared equality deletes](tables-equality-deletes-deadlock.md)

## Other promises
- [Four kinds of Iceberg table that Spark or PyIceberg wrote failed with `CORRUPT_FILE`](tables-20-valid-tables-called-corrupt.md)
- [Parquet's `ENUM` was `varbinary`](tables-21-enum-is-bytes.md)
- [Seven kinds of folder that DuckDB reads were refused](tables-22-readable-folders.md)
- [A folder that one Spark job had written gave `SNAPSHOT_GONE` for good, if an attempt had left a file behind](tables-attempt-outlives-its-job.md)
- [After a `chmod` or a backup by hard links, queries of an Iceberg table on a disk failed with `SNAPSHOT_GONE`](tables-chmod-fails-later-queries.md)
- [A sound CSV file was refused if its last value was `(2 rowers)`, or its only column began with `+1.5`](tables-csv-values-taken-for-notes.md)
- [A table of version 3 failed with `CORRUPT_FILE` once DuckDB had deleted twice from one file](tables-duckdb-counts-replaced-vectors.md)
- [A table of version 3 from which DuckDB had deleted twice failed with `CORRUPT_FILE` once it had some 70 manifests](tables-duckdbs-long-lists.md)
- [Far-apart `integer`s that DuckDB wrote with `PARQUET_VERSION v2` give `CORRUPT_FILE`](tables-duckdbs-wide-deltas.md)
- [A missing table was an outage, with Apache's REST server over a Hadoop catalog](tables-empty-answer-for-views.md)
- [An Iceberg file on a disk gave `SNAPSHOT_GONE` for as long as its time lay in the future](tables-file-with-a-future-time.md)
- [In a bucket, a folder named like `2024.parquet` or `source=a.csv` kept its table from being read](tables-folder-marker-taken-for-a-file.md)
- [A Parquet footer with Dremio's own field gives `CORRUPT_FILE`](tables-footer-with-a-forks-field.md)
- [One `Int128` column of Polars' makes its whole table `CORRUPT_FILE`](tables-int128-makes-a-table-corrupt.md)
- [A valid file with an array of maps in Parquet's old two-level layout failed with `CORRUPT_FILE`](tables-legacy-array-of-maps.md)
- [No Iceberg table into which DuckDB 1.4 had inserted could be read](tables-manifest-header-of-duckdb.md)
- [A text that is not UTF-8 was refused if it was both a key and measured, as by `length`](tables-measured-key-is-refused.md)
- [Nested namespaces could not be reached on Apache's REST server 1.11](tables-namespace-separator.md)
- [An equality delete on a field of a struct was refused](tables-nested-equality-keys.md)
- [One text that was not UTF-8 failed a whole `GROUP BY` or join on its column](tables-one-bad-byte-fails-a-grouping.md)
- [A sound file was called corrupt if a NULL element of a list or map had a required struct in it](tables-required-struct-in-a-null-element.md)
- [A folder was refused for a side folder of notes that is named like a partition](tables-side-folder-named-like-a-partition.md)
- [A slow catalog was taken for one that is down](tables-slow-catalog-taken-for-down.md)
- [A version 1 table is called corrupt if any snapshot names its manifests without a list](tables-snapshot-without-a-manifest-list.md)
- [Grouping by a sound part of a text was refused if another part of it was not UTF-8](tables-sound-part-of-a-text-is-refused.md)
- [`SHOW STATS` of a partitioned Hive table was up to five minutes old](tables-stale-statistics-of-hive.md)
- [One byte that is not UTF-8 made a column of text unreadable](tables-text-that-is-not-utf8.md)
- [A table whose current manifest list was lost could not be read as of an earlier snapshot](tables-time-travel-needs-the-current-list.md)
- [A table from which Spark had deleted a file that was listed twice failed with `CORRUPT_FILE` for good](tables-totals-that-are-too-high.md)
- [A key with two slashes in a row stopped its table](tables-two-slashes-in-a-key.md)
- [One bound that did not decode stopped an Iceberg table](tables-undecodable-bound.md)
- [An Iceberg table that lists an unknown transform gives `CORRUPT_FILE`](tables-unknown-transform-is-corrupt.md)
- [An unreadable value in a dropped row failed the query or not, by timing](tables-unreadable-value-in-a-dropped-row.md)
- [A view that had the partition `zip=007` as a number was stale after the upgrade](tables-view-of-a-padded-partition.md)
- [An Iceberg table whose totals Spark has left too high failed with `CORRUPT_FILE` after PyIceberg adds to it](tables-whole-list-taken-for-cut.md)
- [A coordinator whose clock was behind refused a fresh Iceberg file whose size its manifest has wrong](tables-wrong-clock-refuses-a-fresh-copy.md)
- [A file whose size in its manifest was wrong gave `SNAPSHOT_GONE` for ever](tables-wrong-size-in-a-manifest.md)
