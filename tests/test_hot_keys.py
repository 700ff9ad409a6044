"""A key with most of the rows is spread over many tasks, in windows and distinct counts, once a shuffle shows it."""

import duckdb
import pytest

from harness import Cluster, Oracle

# `hot` and `empty` have one value in four fifths of the rows. `at` has ties, and `id` has none.
ROWS = """SELECT i AS id, i * 7919 % 50021 AS even, CASE WHEN i % 5 = 0 THEN even ELSE 9 END AS hot,
    nullif(hot, 9) AS empty, i * 31 % 400009 AS "at", nullif(i * 17 % 1000, 3) AS v, (i * 13 % 700001)::varchar AS note
    FROM range({0}, {0} + 70000) t(i)"""
SETTINGS = {"single_task_bytes": "256KiB", "partition_bytes": "2MiB", "reuse": "off"}


def over(call: str, rows: str = "events") -> str:
    return f"SELECT count(x), sum(x % 1009 * (id % 97)) FROM (SELECT id, {call} AS x FROM {rows})"


def totals_of_groups(calls: str, rows: str = "events") -> str:
    groups = f"SELECT KEY AS k, {calls} FROM {rows} GROUP BY 1"
    return f"SELECT count(*), sum(a * (coalesce(k, 5) % 97)), sum(b * b), sum(c) FROM ({groups}) t(k, a, b, c)"


COUNTS = 'count(DISTINCT note), count(DISTINCT "at") FILTER (WHERE v > 9), sum(v)'
RUNNING = 'sum(v) OVER (PARTITION BY KEY ORDER BY "at")'
RANK = 'rank() OVER (PARTITION BY KEY ORDER BY "at" DESC)'
QUERIES = {
    "distinct counts": totals_of_groups(COUNTS),
    "distinct counts of a join": totals_of_groups(
        COUNTS, "events JOIN (SELECT id FROM events WHERE v > 50) USING (id)"
    ),
    "running sum": over(RUNNING),
    "neighbours": over("lag(v) OVER (PARTITION BY KEY ORDER BY id) - lead(id, 2) OVER (PARTITION BY KEY ORDER BY id)"),
    "total": over("count(v) OVER (PARTITION BY KEY) - v"),
    "two orders": over(f"{RUNNING} + {RANK}"),
    "both sides of a join": f"""WITH ranked AS (SELECT id, {RANK} AS r FROM events)
        SELECT count(*), sum(a.r % 97 * (b.r % 89)) FROM ranked a JOIN ranked b ON a.id = b.id + 1""",
    "under a runtime filter": f"""SELECT count(*), sum(n * k) FROM (SELECT DISTINCT v AS k FROM events WHERE v < 500)
        JOIN (SELECT KEY AS k, {COUNTS} FROM events GROUP BY 1) t(k, n, b, c) USING (k) WHERE b + c > 0""",
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    (folder / "events").mkdir()
    for n in range(16):
        duckdb.sql(f"COPY ({ROWS.format(n * 70000)}) TO '{folder}/events/{n}.parquet'")
    return folder


@pytest.fixture(scope="module")
def client(tmp_path_factory, tables):
    with Cluster(tmp_path_factory.mktemp("cluster"), tables, coordinator=SETTINGS, worker={"cores": 6}) as cluster:
        yield cluster.start(workers=2).client()


def skew_plans(stages: list[dict]) -> int:
    return sum(stage["optimizations"].get("skewed_grouping", 0) for stage in stages)


@pytest.mark.xdist_group("hot keys")
@pytest.mark.parametrize(
    ("name", "key"), [(name, "hot") for name in QUERIES] + [(name, "empty") for name in ("distinct counts", "total")]
)
def test_a_hot_key_takes_the_skew_plan(name, key, client, tables):
    sql = QUERIES[name].replace("KEY", key)
    result = client.query(sql)

    Oracle(tables).check(sql, result)
    assert skew_plans(client.profile(result.id).stages) > 0


@pytest.mark.xdist_group("hot keys")
# Two copies of a window share fewer columns when it has a skew plan.
@pytest.mark.parametrize("name", [name for name in QUERIES if name != "both sides of a join"])
def test_even_keys_have_the_plan_that_they_would_have_without_one(name, client):
    def plan(**options) -> list[str]:
        lines = client.query(f"EXPLAIN {QUERIES[name].replace('KEY', 'even')}", **options).rows
        return [line for [line] in lines if line.startswith("Stage")]

    assert plan() == plan(disabled_optimizations="skewed_grouping") != []


@pytest.mark.parametrize("name", ["distinct counts", "running sum"])
def test_a_successor_rebuilds_a_skew_plan_from_the_log(name, new_cluster, tables, services, proxy, history):
    settings = SETTINGS | {"durability": "lineage", "inline_result_bytes": 0}
    cluster = new_cluster(tables, **services, worker_env=proxy.env, coordinator=settings, worker={"cores": 4})
    client, sql = cluster.start(2, 2).client(history=history), QUERIES[name].replace("KEY", "hot")
    proxy.hold("/pages/")
    query = client.submit(sql)["id"]
    status = client.wait_for(query, lambda _: proxy.count("held"), "the last stage to write a page")
    assert skew_plans(client.profile(query).stages) == 1

    for node in [cluster.node(status["owner"]), *cluster.workers]:
        node.kill()
    proxy.release()
    cluster.add_worker(cores=4)

    Oracle(tables).check(sql, client.result(query))
    assert client.wait_ended(query)["stats"]["takeovers"] > 0
