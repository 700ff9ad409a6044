"""Joins without keys, in which a value of one side lies between two of the other."""

import itertools

import duckdb
import pytest

from harness import Oracle
from harness.known_issues import outcome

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


def test_a_comparison_of_both_sides_guards_the_bound_of_a_range(new_cluster, tables):
    join = "SELECT count(*) FROM range(3) a(n) JOIN range(7) b(k) ON {} AND 2 / n < k + 2"
    client = new_cluster(tables).start(1, 1).client()

    assert outcome(client, join.format("n > 0 AND n > k")) == [(2,)]
    assert outcome(client, join.format("n > k")) == [(2,)]
    assert outcome(client, join.format("n >= k")) == "DIVISION_BY_ZERO"


@pytest.mark.parametrize(
    "band", ["x / d BETWEEN low AND high", "x BETWEEN low / e AND high", "x / d BETWEEN low AND high / e"]
)
def test_a_value_that_fails_does_so_only_for_a_pair_that_is_kept_otherwise(band, new_cluster, tables, write_table):
    for (name, rows), divisor in zip(TABLES.items(), "de", strict=True):
        write_table(name, f"SELECT *, if(id % 3000 = 5, 0, 1) AS {divisor} FROM ({rows})")
    write_table("sound", "SELECT n AS id FROM range(30000) t(n) WHERE n % 3000 <> 5", 1000)
    client, oracle = new_cluster(tables).start(1, 1).client(), Oracle(tables)
    totals = "SELECT count(*), sum(p.id), sum(b.id) FROM "
    plain = band.replace(" / d", "").replace(" / e", "")

    for join, (points, bands) in itertools.product(JOINS, SIDES[1:3]):
        points = f"(SELECT * FROM points WHERE {points} OR d = 0) p"
        pairs = f"{totals} {points} {join} (SELECT * FROM bands WHERE {bands} OR e = 0) b ON "
        oracle.check(f"{pairs} d = 1 AND e = 1 AND {plain}", client.query(f"{pairs} least(d, e) > 0 AND {band}"))
        assert outcome(client, f"{pairs} greatest(d, e) > 0 AND {band}") == "DIVISION_BY_ZERO"

    four = f"{totals} sound JOIN points p ON p.id = sound.id, bands b JOIN sound other ON b.id = other.id WHERE "
    oracle.check(four + plain, client.query(four + band))
