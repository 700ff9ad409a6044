"""A window with huge partitions, or none, is spread over many tasks and still gives DuckDB's answer."""

from collections.abc import Iterator
from pathlib import Path

import duckdb
import pytest

from harness import Client, Cluster, Oracle

pytestmark = pytest.mark.xdist_group("large-windows")

# Just enough rows for the plan to change. A third have one `hot`, and `half` is 1 or NULL.
ROWS = """SELECT n AS id, if(n % 3 = 0, 7, nullif(hash(n) % 5000, 9))::INT AS hot, nullif(n % 2, 0) AS half,
    nullif(n % 1000, 3)::DECIMAL(9, 2) AS price, (n % 77 / 4)::DOUBLE AS score,
    TIMESTAMP '2024-01-01' + to_seconds(n) AS happened,
    repeat('a long prefix ', (n % 100 = 0)::INT * 30) || hash(n) % 100000 AS word
FROM range(2100000) t(n)"""
WINDOWS = [
    "row_number() OVER (ORDER BY hot DESC, id), ntile(1000) OVER (ORDER BY hot DESC, id)",
    "rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w -- ORDER BY hot NULLS FIRST",
    "rank() OVER w, ntile(3000000) OVER w -- PARTITION BY half ORDER BY word DESC, id",
    "sum(price) OVER w, count(price) OVER w, min(price) OVER w, max(word) OVER w, sum(score) OVER w -- ORDER BY hot",
    "sum(id) OVER w, floor(avg(hot) OVER w * 1024), count(hot) OVER w -- ORDER BY score, id ROWS UNBOUNDED PRECEDING",
    "lag(word) OVER w, lead(price, 700, 0) OVER w, row_number() OVER w -- PARTITION BY half ORDER BY hot, id",
    "sum(price) OVER w, first_value(id) OVER w, max(id) OVER w"
    " -- ORDER BY word, id ROWS BETWEEN 9 PRECEDING AND 2 FOLLOWING",
    "sum(price) OVER (), count(DISTINCT hot) OVER (), max(word) OVER (PARTITION BY half)",
]
SIZES = {"split_bytes": "2MiB", "partition_bytes": "1MiB", "single_task_bytes": "1MiB"}
# Eight slots for each of two partitions.
WORKER = {"cores": 8, "memory": "4GiB"}
SOURCES = {
    "table": "rows",
    "join": "(SELECT a.* FROM rows a JOIN (SELECT id FROM rows WHERE id % 1000 > 0) b ON a.id = b.id)",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Path:
    tables = tmp_path_factory.mktemp("tables")
    (tables / "rows").mkdir()
    duckdb.connect().sql(ROWS).write_parquet(str(tables / "rows/0.parquet"), row_group_size=100_000)
    return tables


@pytest.fixture(scope="module")
def engines(tmp_path_factory, tables) -> Iterator[tuple[Client, Oracle]]:
    with Cluster(tmp_path_factory.mktemp("windows"), tables, coordinator=SIZES, worker=WORKER) as cluster:
        yield cluster.start(workers=2).client(), Oracle(tables)


def assert_spread(client: Client, query: str) -> None:
    client.wait_ended(query)
    stages = {stage["id"]: stage for stage in client.profile(query).stages}
    for stage in stages.values():
        assert stage["tasks"] > 1 or sum(stages[read]["rows"] for read in stage["inputs"]) < 100_000, stage


@pytest.mark.parametrize("number", range(len(WINDOWS)))
def test_every_row_gets_its_value(number, engines):
    client, oracle = engines
    calls, _, window = WINDOWS[number].partition(" -- ")
    source = SOURCES["join" if number % 3 == 2 else "table"]
    sql = f"SELECT id, {calls} FROM {source} t" + (f" WINDOW w AS ({window})" if window else "")
    result = client.query(sql)
    oracle.check_exactly(sql, result.table)
    assert_spread(client, result.id)


@pytest.mark.parametrize("order", ["", "ORDER BY half"])
def test_rows_that_tie_are_numbered_once_each(order, engines):
    client, _ = engines
    numbered = f"SELECT row_number() OVER ({order}) AS n FROM rows"
    result = client.query(f"SELECT count(DISTINCT n), min(n), max(n) FROM ({numbered})")
    assert result.rows == [(2_100_000, 1, 2_100_000)]


def test_a_map_is_filled_in_the_order_of_its_window(engines):
    calls = ", ".join(f"{name}(nullif(id % 500000 = 0, false), id) OVER w" for name in ("map_agg", "multimap_agg"))
    window = "ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
    maps = f"(SELECT id, {calls} FROM rows WINDOW w AS ({window})) t(id, one, every)"
    [(first, every)] = engines[0].query(f"SELECT one[true], every[true] FROM {maps} WHERE id = 0").rows
    assert (first, list(every)) == (2_000_000, [2_000_000, 1_500_000, 1_000_000, 500_000, 0])


def test_far_fewer_rows_than_expected_leave_the_sample_empty(engines):
    sql = "SELECT id, rank() OVER (ORDER BY id DESC) FROM rows WHERE least(id, 3) <> 3"
    assert "$range_of" in str(engines[0].query(f"EXPLAIN {sql}").rows)
    assert sorted(engines[0].query(sql).rows) == [(0, 3), (1, 2), (2, 1)]


def test_a_small_cluster_keeps_an_ordered_window_in_one_task(new_cluster, tables):
    client = new_cluster(tables, coordinator=SIZES).start(workers=2).client()
    assert "$range_of" not in str(client.query("EXPLAIN SELECT rank() OVER (ORDER BY id) FROM rows").rows)


def test_ties_fall_one_way_however_many_workers_are_lost(new_cluster, tables):
    """The sample and the order of ties are chance. Were two draws mixed, numbers would repeat or neighbours differ."""
    numbered = "SELECT id, row_number() OVER w AS n, lag(id) OVER w AS before FROM rows WINDOW w AS (ORDER BY hot)"
    sql = (
        f"WITH t AS ({numbered}) SELECT count(*), count(DISTINCT a.n), max(a.n), count_if(a.before = b.id) "
        "FROM t a LEFT JOIN t b ON a.n = b.n + 1"
    )
    cluster = new_cluster(tables, coordinator=SIZES, worker=WORKER).start(workers=3)
    client = cluster.client()
    query = client.submit(sql)["id"]
    for stages in (2, 4, 6):
        client.wait_for(query, lambda _, least=stages: finished_stages(client, query) >= least, "a worker was lost")
        cluster.workers[0].kill()
        cluster.add_worker()
    assert client.result(query).rows == [(2_100_000, 2_100_000, 2_100_000, 2_099_999)]
    assert client.status(query)["stats"]["recovery_attempts"] > 0


def finished_stages(client: Client, query: str) -> int:
    return sum(stage["finished_ms"] is not None for stage in client.profile(query).stages)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM rows QUALIFY rank() OVER (ORDER BY score, id) <= 10",
        "SELECT sum(count(*)) OVER (ORDER BY hot) FROM rows GROUP BY hot",
        "SELECT sum(n) OVER (ORDER BY h) FROM (SELECT date_trunc('day', happened) h, count(*) n FROM rows GROUP BY 1)",
        "SELECT rank() OVER (PARTITION BY hot ORDER BY id) FROM rows",
    ],
)
def test_a_window_over_few_rows_at_a_time_is_left_alone(sql, engines):
    assert "$range_of" not in str(engines[0].query(f"EXPLAIN {sql}").rows)


@pytest.mark.parametrize("call", ["count(DISTINCT n) OVER (PARTITION BY n / {})", "count(DISTINCT n / {}) OVER ()"])
def test_many_distinct_calls_do_not_use_up_a_tasks_turn(call, new_cluster, tmp_path):
    (tmp_path / "tables").mkdir()
    client = new_cluster(tmp_path / "tables").start(1, 1).client()
    calls = ", ".join(call.format(size) for size in range(1, 13))

    query = client.submit(f"SELECT n, {calls} FROM UNNEST(sequence(0, 11)) t(n) ORDER BY n LIMIT 1")["id"]
    client.wait_ended(query)
    counts = range(1, 13) if "PARTITION" in call else [11 // size + 1 for size in range(1, 13)]
    assert client.result(query).rows == [(0, *counts)]
