"""Joins on a key by which the large tables lie in order and the small ones do not, so that the small are sent.

Every table has the key `k`, a second key `j` that rises with it, a few values in `g`, and a row number `v`. So has
every relation that is built from them, which lets any of them go into any other.
"""

import itertools
import random
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

KEYS = 3000
# For each table: its rows, how far a row may be from its place in the order, and the share of NULLs in `k`.
ORDERED = {"neat": (9000, 0, 0), "holed": (8000, 0, 0.1), "blurred": (7000, 60, 0), "half": (6000, 0, 0)}
SCATTERED = {"few": (500, KEYS * 9, 0), "more": (1500, KEYS * 9, 0.1), "many": (2500, KEYS * 9, 0.02)}
JOINS = ["JOIN"] * 6 + ["RIGHT JOIN"] * 3 + ["LEFT JOIN", "FULL JOIN"]


def write_keyed_tables(folder: Path, seed: int, type: pa.DataType) -> None:
    rng = np.random.default_rng(seed)
    values = _key_values(rng, type)
    for name, (rows, blur, nulls) in (ORDERED | SCATTERED).items():
        # Other keys reach beyond both ends of `half`. One key fills more than a row group of each ordered table.
        places = rng.integers(*((KEYS // 4, KEYS * 3 // 4) if name == "half" else (0, KEYS)), size=rows)
        places[:2] = places[:2] if name == "half" else (0, KEYS - 1)
        places[2 : 2 + (rows // 30 if name in ORDERED else 2)] = rng.integers(KEYS // 4, KEYS // 2)
        places = places[np.argsort(places + rng.uniform(0, blur, rows))]
        columns = {
            "k": pa.array(values[places], mask=rng.random(rows) < nulls).cast(type),
            "j": pa.array(values[np.minimum(places + rng.integers(2, size=rows), KEYS - 1)]).cast(type),
            "g": pa.array(rng.integers(4, size=rows), mask=rng.random(rows) < 0.1),
            "v": rng.permutation(rows),
        }
        table, cuts = pa.table(columns), [0, *sorted(rng.integers(rows, size=3)), rows]
        (folder / name).mkdir(parents=True)
        for part, (start, stop) in zip(rng.permutation(4), itertools.pairwise(cuts), strict=True):
            pq.write_table(table[start:stop], folder / name / f"{part}.parquet", row_group_size=rows // 40)


def _key_values(rng: np.random.Generator, type: pa.DataType) -> np.ndarray:
    """In order, around zero, and with the type's least and greatest if it is an integer."""
    values = (np.arange(KEYS) - KEYS // 2) * rng.choice([1, 7])
    if pa.types.is_integer(type):
        greatest = 2 ** (type.bit_width - 1) - 1
        values[:400], values[-400:] = -greatest - 1 + np.arange(400), greatest - np.arange(400)[::-1]
    return values.astype(f"int{type.bit_width}")


def range_partitioned_join_query(seed: int, zero: str) -> str:
    """`zero` is a literal of the keys' type."""
    rng = random.Random(seed)
    query = _Query(rng, zero)
    body = query.meeting(2)
    for _ in range(rng.choice([0, 0, 1, 1, 2])):
        body = query.over(body)
    if rng.random() < 0.1:
        body = f"({body} UNION ALL {query.meeting(1)})"
    shared = f"WITH shared AS (SELECT * FROM {rng.choice(['more', 'many'])} WHERE v % 5 > 0) "
    return f"{shared if 'shared' in body else ''}SELECT * FROM {body} t"


class _Query:
    def __init__(self, rng: random.Random, zero: str):
        self.rng, self.zero = rng, zero

    def scattered(self, depth: int) -> str:
        rng, roll = self.rng, self.rng.random()
        table = rng.choice(list(SCATTERED))
        if roll < 0.06:
            return "shared"
        if roll < 0.12:
            return f"(SELECT * FROM {table} ORDER BY v LIMIT {rng.choice([1, 300, 1000])})"
        if roll < 0.18:
            return f"(SELECT * FROM {table} UNION ALL SELECT * FROM few)"
        if roll < 0.24:
            return f"(SELECT b.k, a.j, b.g, a.v FROM {table} a LEFT JOIN few b ON a.v = b.v)"
        if roll < 0.32 and depth:
            return self.meeting(depth - 1)
        return self.over(table) if roll < 0.5 else table

    def ordered(self, depth: int) -> str:
        rng, roll = self.rng, self.rng.random()
        table = rng.choice(list(ORDERED))
        if roll < 0.25 and depth:
            return self.meeting(depth - 1)
        if roll < 0.4 and depth:
            return self.pair(table, self.ordered(depth - 1))
        return self.over(self.ordered(0)) if roll < 0.55 else table

    def meeting(self, depth: int) -> str:
        return self.pair(self.scattered(depth), self.ordered(depth))

    def pair(self, left: str, right: str) -> str:
        rng, on = self.rng, self.condition()
        if rng.random() < 0.65:
            columns = ", ".join(f"{rng.choice('abb')}.{name}" for name in "kjg")
            v = "(coalesce(a.v, 1) * 31 + coalesce(b.v, 2)) % 100003 AS v"
            return f"(SELECT {columns}, {v} FROM {left} a {rng.choice(JOINS)} {right} b ON {on})"
        (outer, inner) = (f"{right} b", f"{left} a") if rng.random() < 0.85 else (f"{left} a", f"{right} b")
        exists = f"EXISTS (SELECT 1 FROM {inner} WHERE {on})"
        among = f"IN (SELECT k FROM {inner}{rng.choice(['', ' WHERE k IS NOT NULL'])})"
        test = rng.choice([exists, exists, f"NOT {exists}", f"NOT {exists}", f"k {among}", f"k NOT {among}"])
        return f"(SELECT * FROM {outer} WHERE {test}{rng.choice(['', '', ' OR g = 1'])})"

    def condition(self) -> str:
        rng = self.rng
        key = rng.choice(["a.k = b.k"] * 9 + ["a.k = b.j", "a.j = b.k", "a.j = b.j", "a.k IS NOT DISTINCT FROM b.k"])
        more = ["a.g = b.g", "a.j = b.j", "a.k = b.j", "a.j = b.k", "a.g <> b.g", "a.v < b.v", "b.v % 3 = 0"]
        terms = [key, *rng.sample([*more, "a.g IS NOT DISTINCT FROM b.g"], rng.choice([0, 0, 1, 1, 2]))]
        return " AND ".join(rng.sample(terms, len(terms)))

    def over(self, input: str) -> str:
        rng = self.rng
        test = rng.choice(["g < 2", "v % 7 > 0", "k = j", "k IS NULL OR g = 0", "g IS NOT NULL", "v % 7 = 9"])
        by = rng.choice(["k", "k", "j", "k, g", "g"])
        bound = f"{self.zero} + {rng.randint(-1100, 1100)}"
        choices = [
            f"* FROM {input} t WHERE {rng.choice('kkj')} {rng.choice(['<', '<=', '>', '>=', '<>'])} {bound}",
            f"CASE WHEN g = 0 THEN j WHEN g > 0 THEN k END AS k, j, g, v FROM {input} t",
            f"* FROM {input} t WHERE {test}",
            f"* FROM {input} t WHERE v > (SELECT avg(v) FROM few)",
            f"j AS k, k AS j, g, v FROM {input} t",
            f"k, min(j) AS j, count(*) % 4 AS g, max(v) AS v FROM {input} t GROUP BY k",
            f"k, j, g, CAST(sum(v) AS BIGINT) AS v FROM {input} t GROUP BY k, j, g",
            f"k, max(j) AS j, g, count(DISTINCT v) v FROM {input} t GROUP BY {rng.choice(['k, g', 'ROLLUP (k, g)'])}",
            f"DISTINCT k, j, g, v % 2 AS v FROM {input} t",
            f"k, j, g, rank() OVER (PARTITION BY {by} ORDER BY v) AS v FROM {input} t",
            f"* FROM {input} t QUALIFY rank() OVER (PARTITION BY {by} ORDER BY v) <= 2",
        ]
        return f"(SELECT {rng.choice(choices)})"
