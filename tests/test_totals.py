"""Aggregates without GROUP BY share a scan or come from footers, and answer as their plain plans do."""

import datetime
import math
import random
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, QueryFailed
from harness.answers.compare import same_value
from harness.services.s3 import s3_env
from harness.system.process import free_port

FILE_ROWS = 30_000
SIZES = {"spread": "0", "one-task": "1GiB"}
# The same rows as `t`, but behind a limit, which neither rule looks through.
PLAIN = "WITH t AS (SELECT * FROM holdfast.default.{} LIMIT 1000000) "


def rows(file: int) -> pa.Table:
    ids = range(file * FILE_ROWS, (file + 1) * FILE_ROWS)
    start = datetime.datetime(2020, 1, 1)
    columns = {
        "id": ids,
        "k": pa.array([None if n % 7 == 0 or file == 1 else n % 100 - 50 for n in ids], pa.int32()),
        "nothing": pa.nulls(FILE_ROWS, pa.int64()),
        "f": [math.nan if n == 70_000 else n % 8 / 4 for n in ids],
        "s": [None if n % 11 == 0 else str(n) if n % 2 else f"word {n % 13}" for n in ids],
        "amount": pa.array([Decimal(n % 1000 - 500) / 100 for n in ids], pa.decimal128(20, 2)),
        "happened": [start + datetime.timedelta(minutes=n) for n in ids],
        "flag": [n % 3 == 0 for n in ids],
        "list": [None if n % 5 == 0 else [None, n] for n in ids],
        # Its type has been widened, and the last file has one more column.
        "grown": pa.array([n << 20 for n in ids]) if file == 2 else pa.array(ids, pa.int32()),
    }
    return pa.table(columns | ({"added": ids} if file == 3 else {}))


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    for file in range(4):
        table = rows(file)
        for name in "t", "unbounded", "loose":
            (path := folder / name / f"part={file}" / "a.parquet").parent.mkdir(parents=True)
            pq.write_table(table, path, row_group_size=10_000, write_statistics=(name, file) != ("unbounded", 3))
    # Parquet allows a bound beyond the values. This file has one, from a writer that is not known for exact ones.
    data = path.read_bytes()
    start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    footer = data[start:].replace((4 * FILE_ROWS - 1).to_bytes(8, "little"), (2**20).to_bytes(8, "little"))
    path.write_bytes(data[:start] + footer.replace(b"parquet-cpp-arrow", b"some-other-writer"))
    assert pq.read_metadata(path).row_group(2).column(0).statistics.max == 2**20
    return folder


@pytest.fixture(
    scope="module", params=[pytest.param(it, marks=pytest.mark.xdist_group(f"totals-{it}")) for it in SIZES]
)
def client(request, tables, tmp_path_factory):
    settings = {
        "coordinator": {"single_task_bytes": SIZES[request.param]},
        "env": s3_env(f"http://127.0.0.1:{free_port()}"),
    }
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, **settings) as cluster:
        yield cluster.start(1, 1).client()


def scans(client, sql: str) -> list[str]:
    return [line for (line,) in client.query(f"EXPLAIN {sql}").rows if "TableScanExec" in line]


def check(client, sql: str, table: str = "t") -> list[str]:
    """Compares the query with its plain plan, and gives its scans."""
    direct = sql.replace("FROM t", f"FROM {table}")
    found, expected = (sorted(client.query(it).rows, key=repr) for it in (direct, PLAIN.format(table) + sql))
    assert same_value(found, expected), sql
    return scans(client, direct)


def each(*subqueries: str) -> str:
    return "SELECT " + ", ".join(f"(SELECT {it})" for it in subqueries)


def test_exact_statistics_answer_without_a_scan(client):
    assert check(client, "SELECT count(*), count(1), count(f), count(s) FROM t") == []
    for column in "id", "k", "nothing", "amount", "happened", "flag", "grown", "added", "part":
        assert check(client, f"SELECT count({column}), min({column}), max({column}) FROM t") == [], column
    [scan] = check(client, "SELECT min(id), sum(k), count(*) FROM t")
    assert "columns=[k]" in scan
    assert len(check(client, "SELECT id FROM t WHERE happened = (SELECT max(happened) FROM t)")) == 1


def test_what_footers_do_not_prove_is_scanned(client):
    calls = ["max(f)", "min(s)", "count(list)", "count(DISTINCT k)", "max(-id)", "max(id) FILTER (WHERE k = 3)"]
    rest = ["WHERE k = 3", "GROUP BY part", "GROUP BY ROLLUP (flag)"]
    for sql in [f"SELECT {call} FROM t" for call in calls] + [f"SELECT max(id) FROM t {it}" for it in rest]:
        assert check(client, sql), sql
    assert check(client, "SELECT count(*) FROM (SELECT * FROM t LIMIT 5)")
    check(client, "SELECT count(NULL) FROM t")
    for table in "unbounded", "loose":
        for call in "max(id)", "count(k)":
            assert check(client, f"SELECT {call} FROM t", table), table
        assert check(client, "SELECT count(*) FROM t", table) == []


def test_aggregates_of_one_table_share_a_scan(client):
    for sql in [
        each(*(f"count(*) FROM t WHERE s LIKE '%{part}%'" for part in ("word", "12", "none"))),
        each("sum(id) FROM t WHERE k > 0", "avg(id) FROM t WHERE k IS NULL", "max(id) FROM t WHERE k > 1000"),
        each("sum(f) FROM t WHERE k = 3 AND flag", "max(s) FROM t WHERE flag AND k = 3"),
        each("sum(id) FROM t", "avg(f) FROM t", "max(list[2]) FROM t"),
        each("count(*) FROM t WHERE k > 0", "count(*) FROM t WHERE k > 0 AND k < 9"),
        each("sum(id) FILTER (WHERE flag) FROM t WHERE k > 0", "count_if(flag AND id > 5) FROM t WHERE k < 5"),
        each("cardinality(array_agg(id)) FROM t WHERE k > 99", "max_by(k, id) FROM t WHERE k < -40"),
        # Each division is kept from the other's rows.
        each("sum(100 / k) FROM t WHERE k > 0", "sum(100 / (k - 1)) FROM t WHERE k < 1"),
        "SELECT * FROM (SELECT count(*), sum(id) FROM t WHERE k > 0), (SELECT min(id) FROM t WHERE k < 0) LIMIT 9",
        "SELECT 'a', sum(amount) FROM t WHERE k > 0 UNION ALL SELECT 'b', sum(amount) FROM t WHERE k > 60",
    ]:
        assert len(check(client, sql)) == 1, sql


def test_a_shared_scan_prunes_all_that_its_parts_would(client):
    [scan] = check(client, each("sum(k) FROM t WHERE part = 0", "max(k) FROM t WHERE part = 3"))
    assert "files=2" in scan
    for sql in [
        each("max(s) FROM t WHERE part = 0", "sum(k) FROM t WHERE part = 3"),
        each("sum(k) FROM t WHERE id = 5", "sum(k) FROM t WHERE id > 100000"),
        each("max(s) FROM t WHERE part = 0", "sum(k) FROM t"),
    ]:
        assert len(check(client, sql)) == 2, sql


def test_a_shared_scan_neither_adds_an_error_nor_hides_one(client):
    numbers = "count(*) FROM t WHERE s NOT LIKE 'word%' AND CAST(s AS integer) > 5"
    assert len(check(client, each(numbers, "count(*) FROM t WHERE s LIKE 'word%'"))) == 2
    failing, sound = "sum(100 / k) FROM t WHERE k < 1", "sum(k) FROM t WHERE k > 0"
    assert len(scans(client, f"SELECT {sound} UNION ALL SELECT {failing} LIMIT 1")) == 2
    assert len(scans(client, each("sum(k * random()) FROM t WHERE k > 1", sound))) == 2
    with pytest.raises(QueryFailed, match="DIVISION_BY_ZERO"):
        client.query(each(failing, sound))


def test_a_shared_sum_of_doubles_is_volatile(client):
    for column, is_volatile in {"f": True, "id": False}.items():
        plan = client.query("EXPLAIN " + each(*(f"sum({column}) FROM t WHERE k > {n}" for n in (1, 2)))).rows
        assert any("volatile" in line for (line,) in plan) == is_volatile


def test_random_totals_agree_with_their_plain_plans(client):
    conditions = ["k > 0", "k IS NULL", "k < -45", "k > 999", "NOT k > 7", "k <> 3", "coalesce(k, 0) < 1", "true"]
    calls = ["count(id)", "sum(id)", "min(id)", "avg(id)", "max(id + k)", "bool_and(id > k)", "count(DISTINCT id)"]
    calls += ["sum(id) FILTER (WHERE k > 2)", "approx_distinct(id)", "sum(if(k > 5, id, 0))", "min_by(k, id)"]
    shapes = [
        "SELECT ({}), ({}), ({})",
        "SELECT * FROM ({}), ({}), ({})",
        "SELECT id, ({}) FROM t, ({}) WHERE id < 2 AND ({}) IS NOT NULL",
        "SELECT CAST(x AS varchar) FROM ({}) a(x) UNION ALL SELECT CAST(y AS varchar) FROM ({}) b(y), ({})",
    ]
    for seed in range(12):
        draw = random.Random(seed)
        also = draw.choice(["", " AND flag", " AND part > 0"])
        parts = [f"SELECT {draw.choice(calls)} FROM t WHERE {draw.choice(conditions)}{also}" for _ in range(3)]
        check(client, draw.choice(shapes).format(*parts))
