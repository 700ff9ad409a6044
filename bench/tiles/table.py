"""An Iceberg table that gets a commit every 3 s, and the judge of the answers that tiles got from it."""

import bisect
import functools
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
from pyiceberg.catalog import Catalog
from pyiceberg.table import Table as IcebergTable

from harness.tables.iceberg import NAMESPACE

from ..background import Background
from .clients import CUSTOMER_WEIGHTS, TILES, Tile, source_of

BASE_ROWS, APPEND_ROWS, APPEND_EVERY_S = 200_000, 600, 3
LANES = pa.table({"lane_id": np.arange(200), "region": [f"region {n % 7}" for n in range(200)]})


def _events(number: int, rows: int) -> pa.Table:
    rng = np.random.default_rng(number)
    days = np.full(rows, 20818) if number else rng.integers(20454, 20819, rows)
    weights = np.array(CUSTOMER_WEIGHTS)
    return pa.table(
        {
            "customer": np.sort(rng.choice(len(weights), rows, p=weights / weights.sum())),
            "batch": np.full(rows, number),
            "day": pa.array(days.astype("int32"), pa.date32()),
            "day_of_week": days % 7,
            "lane": rng.integers(0, 200, rows),
            "status": rng.choice(["booked", "moving", "late", "done"], rows),
            "depot": rng.choice([f"depot {n}" for n in range(12)], rows),
            "cents": rng.integers(1, 10_000, rows),
        }
    )


class GrowingTable(Background):
    """Appends to a table for the length of a `with` block. Each row has the number of its append as its `batch`."""

    def __init__(self, table: IcebergTable):
        self._table, self._appending = table, threading.Lock()
        # When each later append was begun, and when it was known to be committed.
        self._begun: list[float] = []
        self._committed: list[float] = []

    def append(self, rows: int = APPEND_ROWS) -> None:
        with self._appending:
            self._begun.append(time.monotonic())
            self._table.append(self._batch(len(self._begun), rows))
            self._committed.append(time.monotonic())

    def wrong_answers(self, tiles: Iterable[Tile]) -> list[str]:
        """Describes each answer that is not DuckDB's for any snapshot between its request and its acceptance."""
        raise NotImplementedError

    def _batch(self, number: int, rows: int) -> pa.Table:
        raise NotImplementedError

    def _last_batches(self, tile: Tile) -> range:
        """Those that may be the last in the tile's snapshot."""
        return range(bisect.bisect(self._committed, tile.sent), bisect.bisect(self._begun, tile.accepted) + 1)

    def _run(self) -> None:
        due = time.monotonic()
        while not self._stopped.wait(max(0, due - time.monotonic())):
            self.append()
            due = self._begun[-1] + APPEND_EVERY_S


class Table(GrowingTable):
    """Creates `events` and `lanes`, and appends to `events`."""

    def __init__(self, catalog: Catalog, earlier_appends: int = 0):
        catalog.create_table(f"{NAMESPACE}.lanes", LANES.schema).append(LANES)
        first = _events(0, BASE_ROWS)
        super().__init__(catalog.create_table(f"{NAMESPACE}.events", first.schema))
        self._table.append(first)
        self._batches = [first]
        for _ in range(earlier_appends):
            self.append()

    def _batch(self, number: int, rows: int) -> pa.Table:
        self._batches.append(_events(number, rows))
        return self._batches[-1]

    def wrong_answers(self, tiles: Iterable[Tile]) -> list[str]:
        database = duckdb.connect()
        database.register("events", pa.concat_tables(self._batches))
        database.register("lanes", LANES)
        parts = defaultdict(list)
        for number, (key, condition) in enumerate(TILES):
            sql = f"SELECT customer, batch, {key}, count(*), sum(cents) FROM {source_of(key)} WHERE {condition}"
            for customer, *part in database.sql(f"{sql} GROUP BY ALL").fetchall():
                parts[number, customer].append(part)

        @functools.cache
        def expected(number: int, customer: int, last_batch: int) -> list[list[Any]]:
            sums: dict[Any, list[int]] = defaultdict(lambda: [0, 0])
            for batch, key, count, cents in parts[number, customer]:
                if batch <= last_batch:
                    sums[key][0] += count
                    sums[key][1] += cents
            return [[key, *values] for key, values in sorted(sums.items())]

        def is_right(tile: Tile) -> bool:
            return any(tile.rows == expected(tile.number, tile.customer, last) for last in self._last_batches(tile))

        return [f"wrong answer: {tile}" for tile in tiles if not tile.error and not is_right(tile)]
