"""Window frames of every kind, with EXCLUDE and with offsets from each row, against the standard's definition.

Trino has no EXCLUDE, and DuckDB's answer for a RANGE that ends at 0 PRECEDING and excludes ties varies from run to run.
"""

import math
import random
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import DISTRIBUTE


def xs(rows: list[dict]) -> list[int]:
    return [row["x"] for row in rows if row["x"] is not None]


AGGREGATES = {
    "count(*)": len,
    "sum(x)": lambda rows: sum(xs(rows)) if xs(rows) else None,
    "min(x)": lambda rows: min(xs(rows), default=None),
    "avg(x)": lambda rows: sum(xs(rows)) / len(xs(rows)) if xs(rows) else None,
    "count(DISTINCT x)": lambda rows: len(set(xs(rows))),
    "max(id) FILTER (WHERE x > 3)": lambda rows: max((row["id"] for row in rows if (row["x"] or 0) > 3), default=None),
    "bool_or(x = 8)": lambda rows: 8 in xs(rows) if xs(rows) else None,
    "array_agg(id ORDER BY id DESC)": lambda rows: sorted((row["id"] for row in rows), reverse=True) or None,
}
# They tell peers apart, so they need an order without ties.
PICKS = {
    "first_value(x)": lambda rows: rows[0]["x"] if rows else None,
    "last_value(x) IGNORE NULLS": lambda rows: xs(rows)[-1] if xs(rows) else None,
    "nth_value(x, 3)": lambda rows: rows[2]["x"] if len(rows) > 2 else None,
    "array_agg(x)": lambda rows: [row["x"] for row in rows] or None,
}
# Each as a number that ascends. No offset reaches a NULL from a value.
ORDERS = {
    "id": lambda row: row["id"],
    "k": lambda row: math.inf if row["k"] is None else row["k"],
    "k DESC": lambda row: math.inf if row["k"] is None else -row["k"],
    "k NULLS FIRST": lambda row: -math.inf if row["k"] is None else row["k"],
}
BOUNDS = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]


@dataclass
class Call:
    function: str
    units: str
    order: str
    bounds: list[tuple[int, int | str]]
    """For the start and the end, its place in BOUNDS and its offset."""
    exclusion: str

    @classmethod
    def draw(cls, rng: random.Random) -> "Call":
        units = rng.choice(["ROWS", "RANGE", "GROUPS"])
        order, start = "id" if units == "ROWS" else rng.choice(list(ORDERS)), rng.randrange(4)
        bounds = [(side, rng.choice([0, 1, 6, "reach"])) for side in (start, rng.randint(max(start, 1), 4))]
        function = rng.choice([*AGGREGATES, *(PICKS if order == "id" else [])])
        return cls(function, units, order, bounds, rng.choice(["NO OTHERS", "CURRENT ROW", "GROUP", "TIES"]))

    def __str__(self) -> str:
        bounds = " AND ".join(BOUNDS[side].format(offset) for side, offset in self.bounds)
        frame = f"{self.units} BETWEEN {bounds} EXCLUDE {self.exclusion}"
        return f"{self.function} OVER (PARTITION BY part ORDER BY {self.order} {frame})"

    def over(self, partition: list[dict]) -> dict[int, object]:
        """The value for each id."""
        rows = sorted(partition, key=ORDERS[self.order])
        places = list(map(ORDERS[self.order], rows))
        if self.units != "RANGE":
            places = list(map(sorted(set(places)).index, places))
        placed = list(zip(rows, places, strict=True))
        return {row["id"]: (AGGREGATES | PICKS)[self.function](self.frame(row, at, placed)) for row, at in placed}

    def frame(self, row: dict, place: float, placed: list[tuple[dict, float]]) -> list[dict]:
        offsets = [(side, row.get(offset, offset)) for side, offset in self.bounds]
        low, high = ([-math.inf, place - by, place, place + by, math.inf][side] for side, by in offsets)
        is_excluded = {
            "NO OTHERS": lambda other, at: False,
            "CURRENT ROW": lambda other, at: other is row,
            "GROUP": lambda other, at: at == place,
            "TIES": lambda other, at: at == place and other is not row,
        }[self.exclusion]
        return [other for other, at in placed if low <= at <= high and not is_excluded(other, at)]


def test_random_frames_have_the_rows_that_the_standard_defines(new_cluster, tmp_path):
    rng = random.Random(1)
    keys, values = [None, *range(0, 60, 2), 7, 9], [None, *range(9)]
    rows = [
        {"id": n, "part": n % 3, "k": rng.choice(keys), "x": rng.choice(values), "reach": rng.randrange(5)}
        for n in range(300)
    ]
    (tmp_path / "tables" / "t").mkdir(parents=True)
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "tables" / "t" / "0.parquet")
    client = new_cluster(tmp_path / "tables", coordinator=DISTRIBUTE).start(workers=2).client()
    for _ in range(300):
        call = Call.draw(rng)
        expected = {id_: value for part in range(3) for id_, value in call.over(rows[part::3]).items()}
        assert dict(client.query(f"SELECT id, {call} FROM t").rows) == expected, str(call)
