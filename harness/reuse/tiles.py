"""Queries such as dashboards repeat, in SQL that both Holdfast and DuckDB read.

A wrong hit needs two queries that are nearly equal. So a tile is a few choices, and is varied in one of them.
"""

import dataclasses
import random
from collections.abc import Sequence
from typing import Self

from .tables import PREFIX, ROWS_PER_DAY

LANES = "local.default.lanes"
# `{n}` is a number from 0 to 9, and `{id}` is the first id of a day or one beside it.
FILTERS = (
    "true",
    "day >= {n}",
    "id >= {id}",
    "id > {id}",
    "id < {id} + 48000",
    "id <= {id} + 48000",
    "id BETWEEN {id} AND {id} + 60000",
    "(id < {id} OR id > {id} + 24000)",
    "NOT (seconds < {id} * 7)",
    "(seconds >= {id} * 7 OR lane = 3)",
    "(seconds >= {id} * 7 OR seconds IS NULL)",
    "shipped > DATE '2026-12-30' + INTERVAL '{n}' DAY",
    "status >= '{prefix}{n}'",
    "cents >= {n} AND fee < {n} + 6",
    "lane = {n}",
    "weight * 3 > {n}",
    "hour(from_unixtime(seconds)) > {n}",
    "lane IN (SELECT lane_id FROM {lanes} WHERE region <> {n} % 3)",
    "lane NOT IN (SELECT lane_id FROM {lanes} WHERE region = {n} % 3)",
    "NOT EXISTS (SELECT 1 FROM {lanes} l WHERE l.lane_id = lane AND l.region = {n} % 3)",
    "lane > (SELECT avg(lane_id) FROM {lanes} WHERE region <> {n} % 3)",
)
KEYS = (
    "lane",
    "day",
    "fee",
    "tax",
    "status",
    "shipped",
    "cents % 4",
    "hour(from_unixtime(seconds))",
    "CASE WHEN lane < 5 THEN current_user END",
    "CASE WHEN contains(current_groups(), 'first') THEN lane END",
)
MEASURES = (
    "count(*)",
    "count(seconds)",
    "sum(cents)",
    "sum(fee)",
    "sum(tax)",
    "sum(weight)",
    "avg(weight)",
    "min(id)",
    "max(seconds)",
    "count(DISTINCT fee)",
    "sum(cents) FILTER (WHERE tax = 1)",
    "max_by(cents, id)",
    "array_agg(cents ORDER BY id DESC) FILTER (WHERE id % 4001 = 0)",
)
SHAPES = (
    "SELECT 0, {measure} FROM {table} WHERE {filter}",
    "SELECT {key}, {measure} FROM {table} WHERE {filter} GROUP BY 1",
    "SELECT DISTINCT {key}, 0 FROM {table} WHERE {filter}",
    "SELECT lane, {measure} FROM {table} WHERE {filter} GROUP BY ROLLUP (lane)",
    "SELECT region, {measure} FROM {table} JOIN {lanes} ON lane = lane_id WHERE {filter} GROUP BY 1",
    "SELECT {key}, {measure} FROM {table} JOIN {lanes} ON lane = lane_id AND region = {n} % 3 AND {filter} GROUP BY 1",
    "SELECT region, {measure} FROM {table} LEFT JOIN {lanes} ON lane = lane_id WHERE {filter} GROUP BY 1",
    "SELECT lane_id, {measure} FROM {lanes} LEFT JOIN {rows} ON day = lane_id GROUP BY 1",
    "SELECT region, {measure} FROM {rows} FULL JOIN {lanes} ON day = lane_id GROUP BY 1",
    "SELECT k, m FROM {lanes} JOIN (SELECT lane, {key} k, {measure} m FROM {rows} GROUP BY 1, 2) g"
    " ON lane = lane_id WHERE region = {n} % 3",
    "SELECT {key}, {measure} FROM (SELECT * FROM {rows} ORDER BY id LIMIT 10{n}) f GROUP BY 1",
    "SELECT 0, count(*) FROM (SELECT * FROM {rows} LIMIT {n}0000) f",
    "SELECT {key}, {measure} FROM (SELECT * FROM {rows} UNION ALL SELECT * FROM {table} WHERE tax = 2) u GROUP BY 1",
    "SELECT kind, {measure} FROM {rows} JOIN depots ON id % 30000 = depot_id WHERE cents = 7 GROUP BY 1",
    "SELECT id, cents FROM {rows}",
    "SELECT fee, weight FROM {rows} WHERE cents = 7",
)
CHOICES: dict[str, Sequence] = {
    "shape": SHAPES,
    "filter": FILTERS,
    "key": KEYS,
    "measure": MEASURES,
    "n": range(10),
    "beside": (-1, 0, 1, ROWS_PER_DAY // 3),
    "limit": (2, 3, 100, 200),
    "order": ("1, 2", "1 DESC, 2", "2 DESC, 1"),
}


@dataclasses.dataclass(frozen=True)
class Tile:
    shape: str
    filter: str
    key: str
    measure: str
    n: int
    beside: int
    limit: int
    order: str

    @classmethod
    def draw(cls, rng: random.Random) -> Self:
        return cls(**{name: rng.choice(choices) for name, choices in CHOICES.items()})

    def vary(self, rng: random.Random) -> Self:
        name = rng.choice([*CHOICES, "n", "n", "n", "beside"])
        return dataclasses.replace(self, **{name: rng.choice(CHOICES[name])})

    def sql(self, table: str) -> str:
        words = {"n": self.n, "id": self.n * ROWS_PER_DAY + self.beside, "prefix": PREFIX, "lanes": LANES}
        condition = self.filter.format(**words)
        words |= {"filter": condition, "rows": f"(SELECT * FROM {table} WHERE {condition}) e", "table": table}
        select = self.shape.format(key=self.key, measure=self.measure, **words)
        return f"{select} ORDER BY {self.order} LIMIT {self.limit}"
