"""Random joins of every kind whose sides may outgrow a small worker, over any operators.

Each side is a random query over tiny tables, whose rows are then copied many times and given a long text. The planner
cannot foresee that, so memory is refused in the middle of a join, with the operators beneath it half run.
"""

import random
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

JOINS = ["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
KEYED = ["x.k = y.k", "x.k IS NOT DISTINCT FROM y.k", "x.k = y.k AND x.v <= y.v", "x.k = y.k AND x.v % 2 = y.v % 2"]
KEYLESS = ["x.k BETWEEN y.k AND y.high", "y.k >= x.k AND y.k < x.high", "x.k > y.k AND x.k <= y.high AND x.v <> y.v"]
KEYLESS += ["x.k + y.k = 17", "(x.k = y.k OR x.high = y.k)"]
TINY_ROWS = {"a": 12, "b": 40, "c": 200}
MOST_COPIES = 10_000


def write_tiny_tables(folder: Path, seed: int) -> Path:
    rng = random.Random(seed)
    tables = {"numbers": pa.table({"i": range(1, MOST_COPIES + 1)})}
    for name, rows in TINY_ROWS.items():
        keys = pa.array(rng.choices([None, *range(30)], k=rows), pa.int64())
        tables[name] = pa.table({"k": keys, "v": rng.sample(range(rows), rows)})
    for name, table in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(table, folder / name / "0.parquet", row_group_size=len(table) // 3)
    return folder


def crowded_join(seed: int, count: Callable[[str], int], memory_bytes: int) -> str:
    """`count` gives the number of rows of a query, and `memory_bytes` is what a worker has for operators."""
    rng = random.Random(seed)
    condition = rng.choice(KEYED + KEYLESS)
    sizes = rng.choice([[9_000, 150], [1_000, 1_000]] + [[20_000, 9_000]] * (condition in KEYED))
    rng.shuffle(sizes)

    def side(rows: int) -> str:
        seeds = _tiny_query(rng, depth=rng.choice([1, 1, 2]))
        copies = min(max(rows // max(count(seeds), 1), 1), MOST_COPIES)
        numbers = rng.choice([f"generate_series(1, {copies})", f"(SELECT i FROM numbers WHERE i <= {copies})"])
        width = int(memory_bytes * rng.choice([0.01, 0.6, 1.1, 1.5])) // rows
        key = f"(k * 7919 + i * 31) % {rng.choice([2_000, 20_000])}"
        note = f"rpad(CAST(v * 7919 AS varchar), {width + 10}, '5')"
        noted = f"(SELECT k, v, {note} AS note FROM ({seeds}) s) s"
        return f"(SELECT {key} AS k, {key} + 2 AS high, v, note FROM {noted} CROSS JOIN {numbers} n(i))"

    x, y = map(side, sizes)
    # They need the texts of both sides, and nothing can shorten those beneath the join.
    digits = [f"substr({own}.note, 1 + coalesce({other}.v, 0) % 7, 1)" for own, other in ("xy", "yx")]
    totals = "count(*), count(x.k), sum(x.k), sum(x.v)"
    if rng.random() < 0.75:
        totals += f", count(y.k), sum(y.k), sum(y.v), count(*) FILTER (WHERE {digits[0]} <= {digits[1]})"
        return f"SELECT {totals} FROM {x} x {rng.choice(JOINS)} {y} y ON {condition}"
    test = rng.choice(["EXISTS", "NOT EXISTS", "x.v = 3 OR EXISTS"])
    return f"SELECT {totals} FROM {x} x WHERE {test} (SELECT 1 FROM {y} y WHERE {condition} AND {' <= '.join(digits)})"


def _tiny_query(rng: random.Random, depth: int) -> str:
    """It has the columns `k` and `v`."""
    if depth == 0:
        return f"SELECT k, v FROM {rng.choice(list(TINY_ROWS))}{rng.choice(['', '', ' WHERE v % 3 > 0'])}"
    x, y = (f"(SELECT k, k + 2 AS high, v FROM ({_tiny_query(rng, n)}) t)" for n in (depth - 1, 0))
    pair = "coalesce(x.k, y.k) AS k, coalesce(x.v, 1) + coalesce(y.v, 2) AS v"
    return rng.choice(
        [
            f"SELECT k, v FROM {x} x ORDER BY v {rng.choice(['ASC', 'DESC'])}, k LIMIT {rng.choice([3, 10])}",
            f"SELECT {pair} FROM {x} x {rng.choice(JOINS)} {y} y ON {rng.choice(KEYED)}",
            f"SELECT {pair} FROM {x} x {rng.choice(JOINS)} {y} y ON {rng.choice(KEYLESS)}",
            f"SELECT k, max(v) AS v FROM {x} x GROUP BY {rng.choice(['k', 'ROLLUP (k)'])}",
            f"SELECT k, v FROM {x} x QUALIFY rank() OVER (PARTITION BY k % 3 ORDER BY v) <= 2",
            f"SELECT k, v FROM {x} x {rng.choice(['UNION', 'UNION ALL', 'EXCEPT'])} SELECT k, v FROM {y} y",
            f"SELECT k, v FROM {x} x WHERE v {rng.choice(['IN', 'NOT IN'])} (SELECT v * 2 FROM {y} y)",
            f"SELECT k, v + (SELECT min(v) FROM {y} y) AS v FROM {x} x",
        ]
    )
