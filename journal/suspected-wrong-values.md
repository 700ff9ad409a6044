# Suspected wrong values, and what became of each

Independent tests of services, clients, answers and reuse left suspicions that they had no time for. Each was run or read, as the tables say.

## Real, and mended
| suspicion | |
|---|---|
| `JOIN` without `ON` gives every pair | [A syntax error now](bugs/sql/sql-join-without-a-condition.md) |
| A submission's `timezone` is ignored | [Refused now](bugs/clients/clients-misspelt-field-is-ignored.md) |
| A map's keys collide when they are rounded for an old client | [They are not rounded](bugs/clients/clients-rounded-keys-of-a-map.md) |
| A map's infinite key is `"inf"` in JSON | [Mended](bugs/clients/clients-infinite-key-of-a-map.md) |
| An evenly spaced index of pandas' reads as NULL | [Refused by name](bugs/tables/tables-range-index-of-pandas.md) |
| One odd answer to a listing of views or to `/v1/config` is believed | [It no longer is](proof-of-absence.md) |

## No wrong value
| suspicion | how it was judged | outcome |
|---|---|---|
| `SELECT 1, count(*) ... GROUP BY ALL` of no rows gives no row | Run beside Trino 476 and DuckDB | DuckDB gives one. Trino's `GROUP BY AUTO` gives none, as a constant is a key, and we follow Trino. Without the constant there is one row. |
| Files of fastparquet, Polars 0.20 and 1.12, and DuckDB 1.1 are misread | 872 queries of values, conditions and extremes, on up to eleven types and two sizes of row group, against the rows written | All agree but fastparquet's durations. It marks them as times of day, and pyarrow reads them so too. |
| A struct whose fields lack ids reads as NULLs | Run: `tests/test_iceberg.py::test_fields_without_ids_within_a_column_need_the_name_mapping` | It is refused, with the remedy. |
| DuckDB reads an exported `interval day to second` as a number | Run | It is stored as Arrow stores any duration. pyarrow and Holdfast read one day, and DuckDB reads 86400000 of pyarrow's own file too. Parquet's `INTERVAL` holds nothing negative. |
| In CSV a row of one NULL is an empty line | Read | That is the documented empty field. `""` would make an empty text of it. pandas needs `skip_blank_lines=False`. |
| A `VARIANT` in a folder is a `row` of bytes | Read | They are the stored bytes under their stored type, as [the manual](../docs/tables.md#types) now says. |
| A kept result passes a `query_max_memory` that a run would fail | Read | The rows are right. [Fixed](bugs/sharing/reuse-result-passes-a-memory-limit.md). |
| A manifest whose header fits no schema is cached with the types of its first reader | Read | Its bounds and partitions are cast to each later reader's type. That is exact both ways, since a snapshot with the narrow type has only manifests with narrow values. |
| Extremes from footers ignore Hive's `timestamp-precision` | Read | A Hive table answers no aggregate from its footers. |
| A subfield misses its default of version 3 | Read | A column with a default inside it is refused. |

## Not settled
A field of a struct that is an identity partition, and that a data file lacks, would read as NULL: only whole columns are filled from partitions.
Files lack their partition columns after an import from Hive, whose partitions are never nested. We know of no writer that makes such a file.
