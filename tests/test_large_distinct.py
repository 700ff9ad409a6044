"""DISTINCT aggregates with many values in a group are spread over many tasks, beside any others."""

from collections.abc import Iterator

import duckdb
import pytest

from harness import Client, Cluster, Oracle

pytestmark = pytest.mark.xdist_group("large-distinct")

# No `word` of the kind 2 is present, and a seventh of the rows have no kind.
ROWS = """SELECT n AS id, nullif(n % 7, 3)::INT AS kind, n % 2 = 0 AS even, (n % 77 / 4)::DOUBLE AS score,
    if(n % 7 = 2, NULL, 'a long enough prefix ' || hash(n) % 400000) AS word,
    (nullif(hash(n, 1) % 300000, 5) / 100)::DECIMAL(9, 2) AS price
FROM range(600000) t(n)"""
SIZES = {"split_bytes": "1MiB", "partition_bytes": "1MiB", "single_task_bytes": "1MiB"}
JOINED = "(SELECT a.* FROM rows a JOIN (SELECT id FROM rows WHERE id % 1000 > 0) b ON a.id = b.id) t"


@pytest.fixture(scope="module")
def engines(tmp_path_factory) -> Iterator[tuple[Client, Oracle]]:
    tables = tmp_path_factory.mktemp("tables")
    (tables / "rows").mkdir()
    duckdb.connect().sql(ROWS).write_parquet(str(tables / "rows/0.parquet"), row_group_size=50_000)
    with Cluster(tmp_path_factory.mktemp("distinct"), tables, coordinator=SIZES) as cluster:
        yield cluster.start(workers=2).client(), Oracle(tables)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(DISTINCT word), count(DISTINCT price), sum(DISTINCT price), count(DISTINCT kind) FROM rows",
        "SELECT kind, stddev(score), count(DISTINCT word), count(*), max_by(word, id) IS NULL FROM rows GROUP BY 1",
        f"SELECT kind % 3, even, count(DISTINCT word), count(DISTINCT id), avg(score) FROM {JOINED} GROUP BY 1, 2",
        "SELECT kind, count(DISTINCT id * 2) FILTER (WHERE id % 9 > 0 AND kind < 5), "
        "count(DISTINCT word) FROM rows GROUP BY 1 HAVING count(DISTINCT price) > 1",
        "SELECT count(DISTINCT word), sum(DISTINCT id), count(*) FROM rows WHERE length(word) < 9",
    ],
)
def test_no_task_gets_all_the_values(sql, engines):
    client, oracle = engines
    result = client.query(sql)
    oracle.check(sql, result)
    client.wait_ended(result.id)
    stages = {stage["id"]: stage for stage in client.profile(result.id).stages}
    for stage in stages.values():
        assert stage["tasks"] > 1 or sum(stages[read]["bytes"] for read in stage["inputs"]) < 1 << 20, stage


def test_a_wide_pivot_of_few_rows_stays_one_grouping(engines):
    counts = ", ".join(f"count(DISTINCT CASE WHEN n % 400 = {day} THEN n END)" for day in range(400))
    assert engines[0].query(f"SELECT {counts} FROM UNNEST(sequence(1, 1200)) t(n)").rows == [(3,) * 400]


@pytest.mark.parametrize(
    ("keys", "others", "where"),
    [("", "", "true"), ("", "", "n < 0"), ("kind, ", ", count(*), sum(DISTINCT n % 5)", "true")],
    ids=["alone", "no rows", "by keys"],
)
def test_many_counts_in_doubt_share_their_groupings(engines, keys, others, where):
    """No value of the kind 2 is counted."""
    values = [f"nullif(n, n - n % 3 + 2) % {7 + it}" for it in range(9)]
    values = [*values, *(f"CAST({it} AS varchar)" for it in values[:3]), "CAST(n % 4 AS double) * 0 * (n - 9)"]
    counts = ", ".join(f"count(DISTINCT {it}) FILTER (WHERE kind <> 2)" for it in values)
    rows = "(SELECT kind, id * 2 + x AS n FROM rows, UNNEST(ARRAY[0, 1]) u(x) WHERE id % 100 = 0)"
    sql = f"SELECT {keys}{counts}{others} FROM {rows} WHERE {where}" + " GROUP BY 1" * bool(keys)
    client, oracle = engines
    oracle.check(sql, client.query(sql))
    assert "position#" in str(client.query(f"EXPLAIN {sql}").rows)
