"""`count`, `min` and `max` of Iceberg tables come from their manifests, wherever that is exact."""

import datetime as dt
from collections import Counter
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
from pyiceberg import transforms, types

from harness.tables.iceberg import append_files, data_files, delete_equal, delete_positions
from tests import test_iceberg

lake = test_iceberg.lake

ROWS = 120_000
START = dt.datetime(2026, 1, 29)
FROM_MANIFESTS = [
    "SELECT count(*) FROM {}",
    "SELECT count(*), count(id), min(id), max(id), min(seen), max(seen), max(price), min(sparse), count(blank) FROM {}",
    "SELECT shop, count(*), count(shop), max(id), min(blank) FROM {} GROUP BY shop",
    "SELECT upper(shop), CAST(seen AS date), count(*) FROM {} GROUP BY 1, 2",
    "SELECT year(seen), CAST(date_trunc('month', seen) AS date), count(*), min(seen) FROM {} GROUP BY 1, 2",
    "SELECT shop, count(*) FROM {} GROUP BY ROLLUP (shop)",
    "SELECT DISTINCT shop FROM {}",
    "SELECT count(DISTINCT shop), min(shop) FROM {}",
    "SELECT count(*), max(id) FROM {} WHERE seen >= TIMESTAMP '2026-01-31' AND (shop LIKE 'a%' OR shop IS NULL)",
    "SELECT count(*), max(id) FROM {} WHERE length(shop) = 9",
    "SELECT * FROM (SELECT shop, count(*) FROM {} GROUP BY 1) JOIN (VALUES ('a'), ('z')) v(shop) USING (shop)",
]
FROM_SOME_FILES = [
    "SELECT count(*), min(id) FROM {} WHERE seen > TIMESTAMP '2026-01-30 07:00:00'",
    "SELECT count(*) FROM {} WHERE seen BETWEEN TIMESTAMP '2026-01-30 07:00:00' AND TIMESTAMP '2026-01-30 09:00:00'",
    "SELECT count(*) FROM {} WHERE seen <> TIMESTAMP '2026-01-30 07:00:00'",
    "SELECT hour(seen) % 23, count(*) FROM {} GROUP BY 1",
    "SELECT count(sparse), max(id) FROM {}",
    "SELECT min(id % 1000), max(-id) FROM {}",
    "SELECT min(note), max(note), count(*) FROM {} WHERE shop = 'a'",
    "SELECT shop, count(DISTINCT id % 5), count(*) FILTER (WHERE id % 2 = 0) FROM {} GROUP BY 1",
]


def visits(lake):
    """A table in partitions by day and shop, and its rows."""
    ids = np.arange(ROWS, dtype=np.int32)
    columns = {
        "id": ids,
        "seen": np.datetime64(START, "us") + ids * np.timedelta64(3, "s"),
        "shop": pa.array(["a", "b", None]).take(ids % 3),
        "price": pa.array(ids % 977).cast(pa.decimal128(12, 2)),
        "sparse": pa.array(ids + 5, mask=ids % 7 == 0),
        "blank": pa.nulls(ROWS, pa.int64()),
        "note": pa.array([f"longer than a truncated bound {n}" for n in range(5)]).take(ids % 5),
        "ratio": np.where(ids == 777, np.nan, ids / ROWS),
    }
    table = lake.create((rows := pa.table(columns)).schema, **{"write.parquet.row-group-limit": "5000"})
    with table.update_spec() as spec:
        spec.add_field("seen", transforms.DayTransform()).add_identity("shop")
    table.append(rows)
    return table, rows


def check(lake, table, rows: pa.Table, queries: list[str]) -> None:
    with duckdb.connect() as db:
        db.register("visits", rows)
        for sql in queries:
            assert Counter(lake.rows(table, sql)) == Counter(db.sql(sql.format("visits")).fetchall()), sql


def test_no_file_is_read_that_its_manifest_describes_exactly(lake):
    table, rows = visits(lake)
    check(lake, table, rows, FROM_SOME_FILES)
    # Bounds leave NaN out, and this filter keeps the scan from using them.
    with_nan, scanned = (lake.rows(table, f"SELECT max(ratio) FROM {{}} WHERE {it}") for it in ("true", "id % 2 < 2"))
    assert str(with_nan) == str(scanned)
    for file in data_files(table):
        Path(file.file_path.removeprefix("file://")).unlink()
    table.append(rows[:0])
    check(lake, table, rows, FROM_MANIFESTS)
    for sql in FROM_MANIFESTS:
        assert "scanned" not in str(lake.rows(table, f"EXPLAIN ANALYZE {sql}")), sql


def test_files_with_deletes_or_without_bounds_are_read(lake):
    table, rows = visits(lake)
    with table.update_schema() as schema:
        schema.update_column("id", types.LongType())
    by_partition = {(file.partition[0], file.partition[1]): file for file in data_files(table)}
    first, last = min(day for day, _ in by_partition), max(day for day, _ in by_partition)
    delete_positions(table, by_partition[first, "a"], [0])
    delete_equal(table, {"id": [ROWS - 1]}, [last, None])
    late = {"id": 1 << 40, "seen": START + dt.timedelta(hours=1), "shop": "b", "price": Decimal(5000), "blank": 3}
    append_files(table, [((first, "b"), [late])], "none")

    rows = rows.set_column(0, "id", rows["id"].cast(pa.int64()))[1:-1]
    check(lake, table, pa.concat_tables([rows, pa.Table.from_pylist([late], rows.schema)]), FROM_MANIFESTS)


def test_the_bounds_of_a_table_with_imported_files_are_not_taken_for_values(lake):
    table, _ = visits(lake)
    loose = {1: (10**9).to_bytes(4, "little")}
    append_files(table, [((0, "a"), [{"id": 1, "seen": dt.datetime(1970, 1, 1)}])], "full", upper_bounds=loose)
    with table.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
    assert lake.rows(table, "SELECT max(id), count(*) FROM {}") == [(ROWS - 1, ROWS + 1)]
