# Hive's and Spark's tables: what to read, and what to refuse

## The problem
A Hive table is a loose agreement between a metastore and some folders, and each engine fills its gaps in its own way. Reading one as "the Parquet files below its
location" gives rows, without an error, that no other engine would give. Our rule: where Trino, Spark and Hive agree, do the same; where they do not, refuse by name.

| case | the trap | what we do |
|---|---|---|
| Unregistered folders; a partition that lies elsewhere | A listing of the table's folder has too many rows, and too few | Only the metastore's partitions, each at its own location |
| Athena's partition projection; Spark's tables whose partitions are not in the metastore | The metastore has no partitions, so the table reads as empty | Refused |
| Hudi, Delta Lake, symlink and transactional tables | Hudi and symlink tables even have Parquet's serde | The input format must be Parquet's too, in each partition |
| Folders within a partition, as Hive writes for `UNION ALL` | Trino passes over them unless told otherwise, and Athena reads them | Refused until the catalog's URL says which |
| A column whose type was changed | Engines convert text, floats and integers differently | Only what loses nothing, checked against each file's footer before the query is accepted |
| `char(n)` | It compares as if padded; Hive stores it trimmed and Spark padded | The column is refused |
| Spark's `ADD COLUMN ... DEFAULT 5` | Old rows are 5 in Spark and NULL elsewhere | The column is refused |
| A name with a space before it | The metastore trims it, and an access rule does not | No such table |

The coordinator reads the footer of every file that a scan keeps, as it does for a folder. That is what limits a scan to 200,000 files, but it gives the check of types,
pruning by row groups and clustering from one piece of code. Estimates come from three partitions, and may be five minutes old.

## A column that cannot be read
One `variant` column used to make a whole Iceberg table unreadable.

| | |
|---|---|
| Hide it, as Trino's Hive connector does with types that it lacks | `SELECT *` would silently lose a column, and so would a copy made with it. |
| Refuse it in the binder | `WITH t AS (SELECT * FROM ...) SELECT id FROM t`, which is how dbt's models begin, would fail. |
| Give it the type of NULL | The optimizer would answer `IS NULL` without reading it. |
| **A stand-in type, and a refusal if the optimized scan still reads it** | Chosen. The price is that `DESCRIBE` shows the stand-in. |

The `iceberg` crate does not parse metadata with a `geometry` at all, so on a failure such types are turned into `variant` and it is parsed again.

## Time travel
It follows Trino: a snapshot is read with its own schema, a branch too, and a time goes by the table's log and not by the snapshots' times, which differ after a rollback. A time in
the future is refused.

## What the real writers showed
The tests have Spark 4.0 and Trino 476 write tables, and compare our answers with theirs. We expected wrong answers of ours, and the first full run had none. It had two of theirs:

- Trino 476 returns a row of a `decimal(9,2)` column from a file that has `decimal(3,1)`, but not under the filter `price = 1`, which the row passes.
- Iceberg 1.10's vectorized reader fails on a decimal column that has a default.

## A rename in a bucket
A bucket has no rename. The metastore copies and deletes file by file, and commits the new name last. Half-way through, a table of 4 rows counted 2.

This was listed as a bug, and is now [a limit of the format](../docs/limits.md#limits-of-the-table-formats). Half-way, the table's entry and its folder are exactly those of a
table from which somebody has deleted files, where the smaller answer is right. Asking the metastore again, or listing twice, finds the same for as long as
the move pauses. Its `numFiles` is a statistic, which goes stale when files are added or removed by hand. The expected failure asked a reader to tell two
equal states apart, and was deleted.

It is [an open bug](bugs/tables-hive-table-that-is-being-moved.md) again, and mended where `numFiles` turned out to be reliable.

## The precision of timestamps
Trino reads a Hive `timestamp` with three digits by default, and we with six, so keys hashed from its text differed. Taking Trino's default would have changed
existing programs' answers and dropped digits, so `timestamp-precision` is an option of the URL, and unset it changes nothing.

Trino 476 was asked at all three precisions. It rounds halves towards the future, for INT64 and INT96 and within arrays, and truncates a partition column to `timestamp(3)`
whatever the precision. We copy both. Rounding keeps order, so bounds are rounded too and still prune.

Rounding comes after the cache of decoded columns, which catalogs of different precisions share. So the decoder cannot be told a precision. It decodes an INT96 chunk in
nanoseconds if it has any, and else in microseconds, which hold the year 9999.
