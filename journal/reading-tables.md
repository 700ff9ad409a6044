# Wrong answers from reading tables

## The problem
The [earlier searches](finding-wrong-answers.md) varied the SQL, over tidy files. A scan can also be wrong by skipping a
file that it needed, or by misreading one.

## How we looked
`test_random_tables.py` makes folders whose files differ in columns, types and encodings, and Iceberg tables with a random
history of appends, partition specs, schema changes, and position and equality deletes. It keeps the rows that each table must
hold, and DuckDB answers from those, never from the files. Queries run as one task, and spread over many.

| | queries | wrong |
|---|---|---|
| Random, over 120 tables, before the repairs | 9,840 | 41 |
| Random, over those and 200 more, with the repairs | 26,240 | 0 |
| Chosen cases: the edges of 16 types, nine of them as partitions too, and row groups of 400,000 rows | 1,768 | 0 |

The random failures that we read were the first and third below. We had already found those, and all the rest, by reading the
code and aiming some 200 queries at what looked weak. The generator's worth is in what it did not find: nothing in deletes,
sequence numbers, schema changes or filters made at run time.

## Found
| what | what happened | now |
|---|---|---|
| `CAST(n AS boolean) IS NOT TRUE`, a number cast to bytes, `TRY_CAST(...) IS NOT DISTINCT FROM NULL` | DataFusion prunes by the casts of a column's bounds. -5 and 5 are both true, so the 0 between them was lost. | It sees only casts that keep order, from a list of ours. A list of the bad ones would miss the next. |
| Spark's INT96 in a struct, list or map | The year 9999 was read as 1816. Only columns at the top were read in microseconds. | At any depth. |
| A folder `surname=NULL` | Read as NULL, which is what early DuckDB meant. Arrow and DuckDB 2.0 mean the word. | It depends on the writer that the footer names. |
| `a.parquet.zst`, `.lz4` or `.br` beside `b.parquet` | Passed over, though `.gz` and `.zstd` were read. | Read. |
| `truncate(10)` of the least integer | Its partition wraps round to the top. We allowed for that in a file's partition, but not in a manifest's summary. | Such a manifest has no lower bound. |
| A column renamed to the name of a dropped one, over an imported file that has both | The name mapping fits both, and we took the first. | Refused. |
| Bounds of UUIDs in signed order | Files were ruled out. We believe that Iceberg's Java library writes them so; the test makes them by hand. | Manifests' bounds of UUIDs are not used. Parquet's are. |
| `m['k']` on a map from a file | Not a wrong answer, but it always failed. | Keys have the type of a literal. |

## Left
Every Iceberg table here was written through PyIceberg, and its delete files by our own harness. None came from Spark or Flink.
An integer beyond 2⁵³ is rounded if another file has floats in its column, and INT96 loses its nanoseconds.
[Tables](../docs/tables.md) says both.
