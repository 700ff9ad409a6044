"""The same rows as six writers would store them, and the same few scans of each copy."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import pyarrow.parquet as pq

from harness.paths import DATA, build_once

from . import web_log

NUMBERS = ["id", "hit_time", "visitor_id", "site_id", "os", "load_ms", "price"]
# By table: what pyarrow needs to write it as that writer does.
WRITERS: dict[str, dict[str, Any]] = {
    "arrow": {"compression": "snappy"},
    "spark": {"compression": "snappy", "use_deprecated_int96_timestamps": True, "store_decimal_as_integer": True},
    "iceberg": {"compression": "zstd", "store_decimal_as_integer": True},
    "hive": {"compression": "gzip", "use_deprecated_int96_timestamps": True},
    "plain": {"compression": "lz4", "use_dictionary": False, "row_group_size": 50_000},
    "deltas": {
        "compression": "zstd",
        "data_page_version": "2.0",
        "store_decimal_as_integer": True,
        "use_dictionary": False,
        "column_encoding": dict.fromkeys(NUMBERS, "DELTA_BINARY_PACKED")
        | {"score": "BYTE_STREAM_SPLIT", "url": "DELTA_BYTE_ARRAY"},
    },
}
SCANS = {
    "integers": "SELECT max(id + load_ms), max(visitor_id - id) FROM {}",
    "amounts": "SELECT sum(price), count(*) FROM {} WHERE score < 0.5",
    "times": "SELECT count(*) FROM {} WHERE hit_time < TIMESTAMP '2026-03-09 00:00:00'",
    "text": "SELECT count(*) FROM {} WHERE url LIKE '%outlet%'",
    "few_rows": "SELECT max(url), sum(price), max(hit_time) FROM {} WHERE site_id IN (5, 70, 900) AND os > 3",
}
QUERIES = {f"{table}_{name}": sql.format(table) for table in WRITERS for name, sql in SCANS.items()}
FILES = 2


def tables(rows: int = web_log.ROWS) -> Path:
    """The folder of the tables, each of which has a sixth of a web log of so many rows."""

    def build(folder: Path) -> None:
        def write_copies(file: Path) -> None:
            with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as db:
                clicks = db.sql(f"""
                    SELECT file_row_number AS id, hit_time, visitor_id, site_id, os, load_ms, url,
                        (hit_id % 10000000 / 100)::DECIMAL(12, 2) AS price, hit_id / 9e18 AS score
                    FROM read_parquet('{file}', file_row_number = true)""").to_arrow_table()
            for table, options in WRITERS.items():
                (folder / table).mkdir(exist_ok=True)
                pq.write_table(clicks, folder / table / file.name, **options)

        with ThreadPoolExecutor(FILES) as pool:
            list(pool.map(write_copies, sorted(web_log.tables(rows).glob("clicks/*"))[:FILES]))

    return build_once(DATA / f"encodings-{rows}", build)
