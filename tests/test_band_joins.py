"""Joins without keys, in which a value of one side lies between two of the other."""

import itertools

import duckdb
import pytest

from harness import Oracle

# More than a batch of each. Some bounds are NULL or the wrong way round, and one pair holds every point.
TABLES = {
    "points": "SELECT n AS id, nullif(n * 7919 % 9000, 17) AS x FROM range(20000) t(n)",
    "bands": """SELECT n AS id, nullif(n * 31 % 12000, 62) AS low,
        if(n = 0, 8900, nullif(n * 31 % 12000 + n % 5 - 1, 95)) AS high FROM range(9000) t(n)""",
}
TYPES = {
    "integer": "{}",
    "decimal": "CAST({} / 100 AS DECIMAL(9, 2))",
    "date": "DATE '1960-01-01' + CAST({} AS INT)",
    "text": "'a rather long prefix ' || lpad(CAST({} AS VARCHAR), 5, '0')",
}
CONDITIONS = [
    "x BETWEEN low AND high",
    "high > x AND low < x",
    "x >= low AND x < high AND (p.id + b.id) % 3 <> 0",
    "x BETWEEN low AND high AND p.id + b.id < 0",
]
JOINS = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
# With few of either, so that each is in turn the side that is held.
SIDES = [("true", "true"), ("id % 40 = 1", "true"), ("true", "id % 40 = 0"), ("true", "id * id = 2")]


@pytest.mark.parametrize("kind", TYPES)
def test_answers_equal_duckdbs(kind, new_cluster, tmp_path):
    tables = tmp_path / "tables"
    for name, sql in TABLES.items():
        (tables / name).mkdir(parents=True)
        typed = f"SELECT id, {TYPES[kind].format('COLUMNS(* EXCLUDE id)')} FROM ({sql})"
        duckdb.connect().sql(typed).write_parquet(str(tables / name / "0.parquet"), row_group_size=10240)
    sizes = {"single_task_bytes": "1GiB"} if kind in ("integer", "text") else {"single_task_bytes": 0}
    client, oracle = new_cluster(tables, coordinator=sizes).start(workers=2).client(), Oracle(tables)

    for join, condition, (points, bands) in itertools.product(JOINS, CONDITIONS, SIDES):
        pairs = f"(SELECT * FROM points WHERE {points}) p {join} (SELECT * FROM bands WHERE {bands}) b ON {condition}"
        sql = f"SELECT p.id AS point, b.id AS band, x, high FROM {pairs}"
        oracle.check_exactly(sql, client.query(sql).table)
        oracle.check(f"SELECT count(*) FROM {pairs}", client.query(f"SELECT count(*) FROM {pairs}"))
