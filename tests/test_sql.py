"""What docs/sql.md says, case by case, from the files in tests/sql/tables.

A case ends with a semicolon. If Trino answers it, we must give that answer. If not, we must give DuckDB's, unless
`-- gives ROWS` or `-- fails CODE` follows it. `-- unlike Trino gives ROWS` marks where Trino contradicts itself.
"""

import math
import re
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, Oracle, QueryFailed
from harness.answers.compare import WrongAnswer
from harness.random_sql import write_large_tables, write_tables
from harness.trino.oracle import TrinoOracle

CASE = re.compile(r"^(?!--|$)(.*?);(?: +-- (gives|fails|unlike Trino gives) ([^\n]*))?$", re.M | re.S)
FILES = sorted((Path(__file__).parent / "sql" / "tables").glob("*.sql"))
SIZES = {"split_bytes": "2KiB", "partition_bytes": "4KiB", "broadcast_bytes": 0, "single_task_bytes": 0}
pytestmark = pytest.mark.xdist_group("sql")


def write_sales(tables: Path) -> None:
    """Enough sales for each buyer to be totalled before the join. Those of buyer 0, who is unknown, are treacherous."""
    for name, sql in {
        "buyers": "SELECT n AS id, n % 3 || ' town' AS town, n % 7 || ' street' AS street, n % 70 || ' ltd' AS name "
        "FROM (FROM range(1, 1100) UNION ALL SELECT 5) t(n)",
        "sales": "SELECT nullif(n % 1000, 7) AS buyer, least(n % 1000, 3)::INT AS items, "
        "nullif(n % 13, 2)::DECIMAL(9, 2) AS price, if(n % 1000 = 0, 9223372036854775807, n) AS points "
        "FROM range(300000) t(n)",
    }.items():
        (tables / name).mkdir()
        duckdb.connect().sql(sql).write_parquet(str(tables / name / "0.parquet"))


def write_odd_floats(tables: Path) -> None:
    values = [-math.nan, -0.0, 1.5, math.nan, 0.0, -2.0, math.inf, None, -math.inf] * 4
    odd = pa.table({"id": range(len(values)), "x": values, "r": pa.array(values[::-1], pa.float32())})
    (tables / "odd").mkdir()
    for part in range(3):
        pq.write_table(odd[part * 12 : part * 12 + 12], tables / "odd" / f"{part}.parquet")


@pytest.fixture(scope="module")
def engines(tmp_path_factory, trino_url) -> Iterator[tuple[Cluster, TrinoOracle, Oracle]]:
    folder = tmp_path_factory.mktemp("sql")
    tables = write_tables(folder / "tables", seed=0)
    write_odd_floats(tables)
    with Cluster(folder, tables, coordinator=SIZES) as cluster:
        yield cluster.start(workers=2), TrinoOracle(trino_url, tables), Oracle(tables)


@pytest.fixture(scope="module")
def engines_on_sales(tmp_path_factory) -> Iterator[tuple[Client, Oracle]]:
    tables = tmp_path_factory.mktemp("tables")
    write_sales(tables)
    with Cluster(tmp_path_factory.mktemp("sales"), tables, coordinator={"single_task_bytes": "64KiB"}) as cluster:
        yield cluster.start(workers=2).client(), Oracle(tables)


@pytest.mark.parametrize(
    ("sql", "kind", "expected"),
    [
        pytest.param(*case, id=f"{file.stem}-{number}")
        for file in FILES
        for number, case in enumerate(CASE.findall(file.read_text()))
    ],
)
def test_case(sql, kind, expected, engines):
    cluster, trino, duck = engines
    client, [url] = cluster.client(), cluster.urls()
    if kind == "fails":
        with pytest.raises(QueryFailed, match=expected):
            client.query(sql)
        assert sql.startswith("CREATE") or trino.ask(sql).error, "Trino answers"
        return
    if kind:
        assert "; ".join(", ".join(map(str, row)) for row in client.query(sql).rows) == expected
    if kind == "unlike Trino gives":
        with pytest.raises(WrongAnswer):
            trino.check(sql, url)
    elif trino.check(sql, url).error and not kind:
        duck.check(sql, client.query(sql))


@pytest.mark.parametrize("join", ["sales JOIN buyers", "sales RIGHT JOIN buyers", "buyers LEFT JOIN sales"])
@pytest.mark.parametrize(
    ("totals", "is_early"),
    [
        ("sum(price), avg(price), count(price), min(price), max(items), avg(items)", True),
        ("sum(points), avg(points), sum(price) FILTER (WHERE items > 2)", True),
        ("sum(price % items)", False),
        ("sum(points + 1)", False),
    ],
)
def test_totals_go_before_a_join_only_if_no_row_can_fail(join, totals, is_early, engines_on_sales):
    client, oracle = engines_on_sales
    sql = f"SELECT town, street, name, {totals} FROM {join} ON buyer = id GROUP BY ROLLUP (town, street, name)"
    oracle.check(sql, client.query(sql))
    assert ("__partial" in str(client.query(f"EXPLAIN {sql}").rows)) == is_early


@pytest.mark.parametrize(
    ("rest", "has_many_groups"),
    [
        ("GROUP BY points / 40", True),
        ("GROUP BY ROLLUP (items, points / 40)", True),
        ("WHERE items * items = 2 GROUP BY ROLLUP (points)", True),
        ("GROUP BY items", False),
    ],
)
def test_distinct_values_are_gathered_to_be_counted_only_in_many_groups(rest, has_many_groups, engines_on_sales):
    client, oracle = engines_on_sales
    counts = (
        "count(DISTINCT price), count(DISTINCT CAST(buyer AS VARCHAR)), count(*), "
        "count(DISTINCT price) FILTER (WHERE buyer < 9), count(DISTINCT DATE '2020-01-01' + nullif(items, 3))"
    )
    # By themselves these go into a table of pairs, which a distinct sum beside them rules out.
    for others, are_gathered in [("", False), (", sum(DISTINCT items)", has_many_groups)]:
        sql = f"SELECT {counts}{others} FROM sales {rest}"
        oracle.check(sql, client.query(sql))
        assert ("count_distinct" in str(client.query(f"EXPLAIN {sql}").rows)) == are_gathered


def test_a_join_in_one_task_finds_rows_that_hold_nulls(new_cluster, tmp_path):
    tables = write_tables(tmp_path / "tables", seed=0)
    client = new_cluster(tables, coordinator={"single_task_bytes": "1GiB"}).start(workers=1).client()
    sql = "SELECT a.id, b.id FROM medium a JOIN small b ON (a.k, a.i) IS NOT DISTINCT FROM (b.k, b.i)"
    Oracle(tables).check(sql, client.query(sql))


def test_a_sort_after_a_window_can_spill_the_strings_that_its_batches_share(new_cluster, tmp_path):
    tables = tmp_path / "tables"
    domains = write_large_tables(tables, seed=333)
    sizes = {"split_bytes": "256KiB", "partition_bytes": "2MiB", "single_task_bytes": 0}
    client = new_cluster(tables, coordinator=sizes).start(workers=1).client()
    assert len(next(domain for domain in domains if domain.name == "c20").values[0].as_py()) > 100
    sql = (
        "SELECT c13, c20, c17, c12, count(c20) OVER (PARTITION BY c13 ORDER BY c20, c17, c12) AS n "
        "FROM facts ORDER BY c13, c20 DESC, c17, c12, n"
    )
    Oracle(tables).check_exactly(sql, client.query(sql).table, in_order=True)
