"""An Iceberg table that gets a commit every 3 s, and the judge of the answers that tiles got from it."""

import bisect
import functools
import time
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
from pyiceberg.catalog import Catalog

from harness.tables.iceberg import NAMESPACE

from ..background import Background
from .clients import CUSTOMER_WEIGHTS, TILES, Tile, source_of

BASE_ROWS, APPEND_ROWS, APPEND_EVERY_S = 200_000, 600, 3
LANES = pa.table({"lane_id": np.arange(200), "region": [f"region {n % 7}" for n in range(200)]})


def _batch(number: int) -> pa.Table:
    rng, rows = np.random.default_rng(number), APPEND_ROWS if number else BASE_ROWS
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


class Table(Background):
    """Creates `events` and `lanes`, and appends to `events` for the length of a `with` block."""

    def __init__(self, catalog: Catalog, earlier_appends: int = 0):
        catalog.create_table(f"{NAMESPACE}.lanes", LANES.schema).append(LANES)
        self._events = catalog.create_table(f"{NAMESPACE}.events", _batch(0).schema)
        self._events.append(_batch(0))
        # When each later append was begun, and when it was known to be committed.
        self._begun: list[float] = []
        self._committed: list[float] = []
        for _ in range(earlier_appends):
            self._append()

    def _append(self) -> None:
        self._begun.append(time.monotonic())
        self._events.append(_batch(len(self._begun)))
        self._committed.append(time.monotonic())

    def _run(self) -> None:
        due = time.monotonic()
        while not self._stopped.wait(max(0, due - time.monotonic())):
            self._append()
            due = self._begun[-1] + APPEND_EVERY_S

    def wrong_answers(self, tiles: Iterable[Tile]) -> list[str]:
        """Describes each answer that is not DuckDB's for any snapshot between its request and its acceptance."""
        database = duckdb.connect()
        database.register("events", pa.concat_tables(_batch(n) for n in range(len(self._begun) + 1)))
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
            batches = range(bisect.bisect(self._committed, tile.sent), bisect.bisect(self._begun, tile.accepted) + 1)
            return any(tile.rows == expected(tile.number, tile.customer, last) for last in batches)

        return [f"wrong answer: {tile}" for tile in tiles if not tile.error and not is_right(tile)]
