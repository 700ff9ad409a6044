"""Customers' dashboards over a large table of shipments that keeps growing: a fair mix for measuring reuse.

Of ten tiles, seven keep their text, two have a window that slides with each refresh, and one never repeats.
"""

import datetime as dt
import functools
import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
from pyiceberg.catalog import Catalog

from harness.tables.iceberg import NAMESPACE

from .clients import CUSTOMER_WEIGHTS, Tile
from .table import LANES, GrowingTable

DAYS, DAY_S, HOUR_S = 60, 86_400, 3600
TODAY = dt.datetime(2026, 12, 31)
TODAY_S = int(TODAY.replace(tzinfo=dt.UTC).timestamp())
JOINED = "shipments JOIN lanes ON lane = lane_id"
WEEK, MONTH = "day > DATE '2026-12-24'", "day >= DATE '2026-12-01'"
REPEATED = [
    f"SELECT status, count(*), sum(cents) FROM shipments WHERE {{own}} AND {MONTH} GROUP BY 1 ORDER BY 1",
    f"SELECT day(day), count(*), sum(kg) FROM shipments WHERE {{own}} AND {MONTH} GROUP BY 1 ORDER BY 1",
    f"SELECT region, count(*), avg(kg) FROM {JOINED} WHERE {{own}} AND {MONTH} GROUP BY 1 ORDER BY 1",
    f"SELECT lane, sum(cents) FROM shipments WHERE {{own}} AND {WEEK} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    f"SELECT count(DISTINCT lane), max(cents) FROM shipments WHERE {{own}} AND {WEEK} AND status = 'late'",
    "SELECT month(day), count_if(status = 'late'), count(*) FROM shipments WHERE {own} GROUP BY 1 ORDER BY 1",
    f"SELECT cents, lane, depot FROM shipments WHERE {{own}} AND {WEEK} ORDER BY 1 DESC, 2, 3 LIMIT 20",
]
# Each with the days in its window.
SLIDING = [
    ("SELECT depot, count(*), sum(kg) FROM shipments WHERE {own} AND {window} GROUP BY 1 ORDER BY 1", 30),
    (f"SELECT region, status, sum(cents) FROM {JOINED} WHERE {{own}} AND {{window}} GROUP BY 1, 2 ORDER BY 1, 2", 14),
]
UNIQUE = (
    f"SELECT depot, count(*), sum(cents) FROM shipments WHERE {{own}} AND {MONTH} AND kg > {{kg}} GROUP BY 1 ORDER BY 1"
)
WHOLE_TABLE = f"SELECT region, depot, count(*), sum(cents), sum(kg) FROM {JOINED} GROUP BY 1, 2 ORDER BY 1, 2"


@dataclass(slots=True)
class TextTile(Tile):
    text: str = ""
    is_unique: bool = False

    @property
    def sql(self) -> str:
        return self.text


def refresh(rng: random.Random, customer: int, due: float, hour: int) -> list[TextTile]:
    """The tiles of one dashboard, at some moment of that hour of the last day."""
    own, now = f"customer = {customer}", TODAY + dt.timedelta(hours=hour, seconds=rng.randrange(HOUR_S))
    texts = [text.format(own=own) for text in REPEATED]
    texts += (
        text.format(own=own, window=f"booked >= TIMESTAMP '{now - dt.timedelta(days)}'") for text, days in SLIDING
    )
    return [*(TextTile("trino", 0, customer, due, text=text) for text in texts), unique_tile(rng, customer, due)]


def unique_tile(rng: random.Random, customer: int, due: float) -> TextTile:
    text = UNIQUE.format(own=f"customer = {customer}", kg=f"{rng.uniform(100, 200):.9f}e0")
    return TextTile("trino", 0, customer, due, text=text, is_unique=True)


class Shipments(GrowingTable):
    """`shipments` has a file for each of 60 days, and is in no order of customer. Later rows are of the last day."""

    def __init__(self, catalog: Catalog, rows: int):
        self.rows, self._database = rows, duckdb.connect()
        catalog.create_table(f"{NAMESPACE}.lanes", LANES.schema).append(LANES)
        first = _shipments(0, rows, DAYS)
        table = catalog.create_table(f"{NAMESPACE}.shipments", first.schema)
        table.update_spec().add_identity("day").commit()
        table.append(first)
        self._database.from_arrow(LANES).create("lanes")
        self._database.from_arrow(first).order("customer, day").create("every_shipment")
        super().__init__(table)

    def _batch(self, number: int, rows: int) -> pa.Table:
        self._database.from_arrow(batch := _shipments(number, rows, 1)).insert_into("every_shipment")
        return batch

    def wrong_answers(self, tiles: Iterable[Tile]) -> list[str]:
        @functools.cache
        def expected(sql: str, last_batch: int) -> list[list[Any]]:
            with self._database.cursor() as cursor:
                snapshot = f"WITH shipments AS NOT MATERIALIZED (FROM every_shipment WHERE batch <= {last_batch})"
                return list(map(list, cursor.execute(f"{snapshot} {sql}").fetchall()))

        def is_right(tile: Tile) -> bool:
            return any(tile.rows == expected(tile.sql, last) for last in self._last_batches(tile))

        answered = [tile for tile in tiles if not tile.error]
        with ThreadPoolExecutor(8) as pool:
            verdicts = zip(answered, pool.map(is_right, answered), strict=True)
            return [f"wrong answer: {tile}" for tile, is_right in verdicts if not is_right]


def _shipments(batch: int, rows: int, days: int) -> pa.Table:
    rng, weights = np.random.default_rng(batch), np.array(CUSTOMER_WEIGHTS)
    seconds = np.sort(rng.integers(TODAY_S - (days - 1) * DAY_S, TODAY_S + DAY_S, rows))
    return pa.table(
        {
            "customer": rng.choice(len(weights), rows, p=weights / weights.sum()),
            "batch": np.full(rows, batch),
            "day": pa.array((seconds // DAY_S).astype("int32"), pa.date32()),
            "booked": pa.array(seconds * 1_000_000, pa.timestamp("us")),
            "lane": rng.integers(0, len(LANES), rows),
            "status": pa.array(["booked", "moving", "late", "done"]).take(rng.integers(0, 4, rows)),
            "depot": pa.array([f"depot {n}" for n in range(12)]).take(rng.integers(0, 12, rows)),
            "cents": rng.integers(1, 10_000, rows),
            # Quarters add up exactly in any order, so sums of them can be checked.
            "kg": rng.integers(1, 4000, rows) / 4,
        }
    )
