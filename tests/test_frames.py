"""Window frames of every kind, with EXCLUDE and with offsets from each row, against DuckDB. Trino has no EXCLUDE."""

import random

import duckdb

from harness import Oracle
from harness.cluster import DISTRIBUTE

ROWS = """SELECT n AS id, n % 3 AS part, nullif(hash(n) % 40, 7)::BIGINT AS k, nullif(hash(-n) % 9, 4)::BIGINT AS x,
    (hash(n, n) % 5)::BIGINT AS reach FROM range(500) t(n)"""
AGGREGATES = ["count(*)", "sum(x)", "min(x)", "avg(x)", "count(DISTINCT x)", "max(id) FILTER (WHERE x > 3)"]
AGGREGATES += ["bool_or(x = 8)", "array_agg(id ORDER BY id DESC)"]
# They tell peers apart, so they need an order without ties.
PICKS = ["first_value(x)", "last_value(x IGNORE NULLS)", "nth_value(x, 3)", "array_agg(x)"]


def random_call(rng: random.Random) -> str:
    units, key = rng.choice(["ROWS", "RANGE", "GROUPS"]), rng.choice(["k", "k DESC", "k NULLS FIRST", "id"])
    key += ", id" if units == "ROWS" and key != "id" else ""
    function = rng.choice(AGGREGATES + (PICKS if "id" in key else []))
    sides = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]
    start = rng.randrange(4)
    bounds = (sides[side].format(rng.choice([0, 1, 6, "reach"])) for side in (start, rng.randint(max(start, 1), 4)))
    exclusion = rng.choice(["NO OTHERS", "CURRENT ROW", "GROUP", "TIES"])
    frame = f"{units} BETWEEN {' AND '.join(bounds)} EXCLUDE {exclusion}"
    return f"{function} OVER (PARTITION BY part ORDER BY {key} {frame})"


def test_random_frames_have_duckdbs_rows(new_cluster, tmp_path):
    (tmp_path / "tables" / "t").mkdir(parents=True)
    duckdb.connect().sql(ROWS).write_parquet(str(tmp_path / "tables" / "t" / "0.parquet"))
    client = new_cluster(tmp_path / "tables", coordinator=DISTRIBUTE).start(workers=2).client()
    oracle, rng = Oracle(tmp_path / "tables"), random.Random(1)
    for _ in range(300):
        sql = f"SELECT id, {random_call(rng)} FROM t"
        oracle.check(sql, client.query(sql))
