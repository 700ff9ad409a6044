"""A table of wide, random rows, and queries over it that move many bytes for little CPU time."""

import zlib
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.paths import DATA, build_once

PAYLOAD_BYTES = 2000
FILE_ROWS = 8000
ROW_GROUP_ROWS = 1000
CHECKSUM = "crc32(payload)"
SCAN = f"SELECT count(*), sum(id), sum({CHECKSUM}) FROM facts"


def tables(files: int) -> Path:
    """Returns a folder with the table `facts`, in files of 16 MB. Some values of `k` are far commoner than others."""

    def build(folder: Path) -> None:
        (folder / "facts").mkdir()
        for number in range(files):
            random = np.random.default_rng(number)
            payloads = [random.bytes(PAYLOAD_BYTES) for _ in range(FILE_ROWS)]
            columns = {
                "id": np.arange(FILE_ROWS) + number * FILE_ROWS,
                "k": (random.random(FILE_ROWS) ** 2 * 100_000).astype(np.int64),
                "checksum": [zlib.crc32(payload) for payload in payloads],
                "payload": payloads,
            }
            file = folder / f"facts/{number:04}.parquet"
            pq.write_table(pa.table(columns), file, ROW_GROUP_ROWS, use_dictionary=False, write_statistics=["id", "k"])

    return build_once(DATA / f"wide-rows-{files}", build)


def shuffles(rounds: int) -> str:
    """Returns a query that shuffles every row `rounds` times, each time by a key that the round before computed."""
    rows = "facts"
    for _ in range(rounds):
        # With row_number() the stage would be volatile, and its outputs would be saved instead of rebuilt.
        key = "(id * 31 + k + rank() OVER (PARTITION BY k ORDER BY id)) % 100003"
        rows = f"(SELECT id, payload, {key} AS k FROM {rows})"
    return f"SELECT count(*), sum(k), sum({CHECKSUM} % (k + 1)) FROM {rows}"


def answer(folder: Path, sql: str) -> list[tuple[int, ...]]:
    """Returns DuckDB's answer, which reads the stored checksums instead of computing them."""
    with duckdb.connect() as database:
        database.read_parquet(f"{folder}/facts/*.parquet").create_view("facts")
        return database.sql(sql.replace(CHECKSUM, "checksum").replace("payload", "checksum")).fetchall()
