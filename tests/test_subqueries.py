"""Subqueries of any shape become joins, and what cannot be repeated is computed once.

RANDOM_QUERIES and RANDOM_ROUND work as in test_random_queries.py.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow.parquet as pq
import pytest

from harness import Oracle, QueryFailed
from harness.answers.compare import Expected, Run, WrongAnswer
from harness.known_issues import outcome
from harness.random_sql import write_tables
from harness.random_sql.correlated import correlated_query, duckdb_answer, sqlite_answer
from harness.random_sql.recursive import EDGES, recursive_query
from harness.random_sql.unrepeatable import FACTS, unrepeatable_query

COUNT = int(os.environ.get("RANDOM_QUERIES", "500"))
ROUND = int(os.environ.get("RANDOM_ROUND", "0"))
SIZES = {
    "shuffled": {"split_bytes": "2KiB", "partition_bytes": "64KiB", "broadcast_bytes": 0, "single_task_bytes": 0},
    "one-task": {"single_task_bytes": "1GiB"},
}


def seeds(sizes: str, count: int) -> range:
    number = ROUND * len(SIZES) + list(SIZES).index(sizes)
    return range(number * count, (number + 1) * count)


def in_any_order(rows: list[tuple]) -> Expected:
    return Expected([Run(rows, len(rows))] if rows else [])


def assert_all_right(check, seeds: range, text) -> list:
    def verdict(seed: int):
        try:
            return check(seed)
        except (QueryFailed, WrongAnswer) as error:
            return f"seed {seed}: {error}\n{text(seed)}"

    with ThreadPoolExecutor(4) as pool:
        verdicts = list(pool.map(verdict, seeds))
    failures = sorted((verdict for verdict in verdicts if isinstance(verdict, str)), key=len)
    print(*failures, sep="\n\n")
    assert not failures, f"{len(failures)} of {len(seeds)}; the shortest: {failures[0]}"
    return verdicts


@pytest.mark.parametrize("sizes", SIZES)
def test_any_correlation_gives_what_running_it_for_each_row_gives(sizes, new_cluster, tmp_path):
    tables = write_tables(tmp_path / "tables", seed=ROUND)
    client = new_cluster(tables, coordinator=SIZES[sizes]).start(workers=3).client()

    def check(seed: int) -> int:
        rows = client.query(correlated_query(seed)).rows
        try:
            in_any_order(sqlite_answer(tables, seed)).check(rows)
        except WrongAnswer:
            in_any_order(duckdb_answer(tables, seed)).check(rows)
        return len(rows)

    rows = assert_all_right(check, seeds(sizes, COUNT), correlated_query)
    assert sum(map(bool, rows)) > len(rows) / 2, "the queries are too selective to show much"


@pytest.mark.parametrize("sizes", SIZES)
def test_every_mention_of_something_unrepeatable_sees_one_execution(sizes, new_cluster, tmp_path):
    facts, folder = duckdb.sql(FACTS).to_arrow_table(), tmp_path / "tables/facts"
    folder.mkdir(parents=True)
    for number, part in enumerate(facts.to_batches(5_000)):
        pq.write_table(facts.from_batches([part]), folder / f"{number}.parquet")
    client = new_cluster(folder.parent, coordinator=SIZES[sizes]).start(workers=3).client()

    def check(seed: int) -> None:
        in_any_order([(0,)]).check(client.query(unrepeatable_query(seed)).rows)

    assert_all_right(check, seeds(sizes, COUNT // 3), unrepeatable_query)


def test_each_round_of_a_recursion_sees_only_the_round_before(new_cluster, tmp_path):
    (tmp_path / "tables/edges").mkdir(parents=True)
    pq.write_table(duckdb.sql(EDGES).to_arrow_table(), tmp_path / "tables/edges/0.parquet")
    client, oracle = new_cluster(tmp_path / "tables").start(workers=1).client(), Oracle(tmp_path / "tables", threads=1)

    def check(seed: int) -> None:
        oracle.check(recursive_query(seed), client.query(recursive_query(seed)))

    assert_all_right(check, seeds("one-task", COUNT // 3), recursive_query)


@pytest.mark.parametrize(
    ("sizes", "key"),
    [("one-task", "day"), ("one-task", "score"), ("shuffled", "status"), ("shuffled", "substr(note, 1, 1)")],
)
def test_a_repeated_key_is_not_paired_with_all_its_equals(sizes, key, new_cluster, tables, write_table):
    """There are 10¹¹ pairs. Of the last key's few values the planner knows nothing."""
    rows = """SELECT DATE '2024-01-01' + (i % {0})::int AS day, (i % {0})::double AS score,
        'status ' || i % {0} AS status, i % {0} || md5(i::varchar) AS note FROM range({1}) t(i)"""
    write_table("orders", rows.format(3, 450_000))
    write_table("events", rows.format(2, 800_000))
    cluster = new_cluster(tables, coordinator={"single_task_bytes": SIZES[sizes]["single_task_bytes"]})
    client = cluster.start(1, 1).client()
    exists = f"EXISTS (SELECT 1 FROM (SELECT {key} AS k FROM events) WHERE k = wanted)"

    for condition, count in {exists: 300_000, f"NOT {exists}": 150_000, f"{exists} OR day IS NULL": 300_000}.items():
        sql = f"SELECT count(*) FROM (SELECT *, {key} AS wanted FROM orders) WHERE {condition}"
        query = client.submit(sql)["id"]
        client.wait_ended(query)
        assert client.result(query).rows == [(count,)]


@pytest.mark.parametrize(
    ("rows", "count"),
    [
        ("t a WHERE n IN (SELECT b.n - 1 FROM t b WHERE b.n > a.n)", 399_999),
        ("t a WHERE n NOT IN (SELECT b.n - 1 FROM t b WHERE b.n > a.n)", 1),
        ("t a WHERE n IN (SELECT b.n - 2 FROM t b WHERE b.n % 2 = a.n % 2)", 399_998),
        ("t a JOIN t b ON b.n = (SELECT max(c.n + 1) FROM t c WHERE c.n = a.n)", 399_999),
        ("t a, t b, LATERAL (SELECT c.n * 2 AS x FROM t c WHERE c.n = b.n) WHERE a.n = b.n AND x > 0", 399_999),
        (
            """(WITH p AS (SELECT a.n AS i, b.n AS j FROM t a, t b)
                SELECT *, (SELECT sum(n * 2) FROM t WHERE n = i) AS x FROM p) WHERE i = j AND x > 0""",
            399_999,
        ),
        (
            """t a WHERE n IN (SELECT n FROM t b WHERE b.n >= a.n
                AND b.n >= (SELECT avg(c.n - 1) FROM t c WHERE c.n = b.n))""",
            400_000,
        ),
        (
            """t a WHERE EXISTS (SELECT 1
                FROM (SELECT n - 1 AS p FROM t WHERE odd = a.odd) JOIN t d ON d.n = p + 1 WHERE d.n = a.n)""",
            400_000,
        ),
        (
            """t a WHERE n > (SELECT avg(c.n - 1) FROM t c RIGHT JOIN t d ON d.n = c.n
                WHERE c.n + 1 = a.n AND (d.n + 1) % 2 = a.odd)""",
            399_999,
        ),
    ],
    ids=["in", "not-in", "computed-correlation", "on", "lateral", "with", "nested", "two-places", "two-tables"],
)
def test_a_risky_item_does_not_cost_a_join_its_key(rows, count, new_cluster, tables, write_table):
    """There are 10¹¹ pairs."""
    write_table("t", "SELECT range AS n, range % 2 AS odd FROM range(400000)")
    client = new_cluster(tables).start(1, 1).client()

    query = client.submit(f"SELECT count(*) FROM {rows}")["id"]
    client.wait_ended(query)
    assert client.result(query).rows == [(count,)]


@pytest.mark.parametrize("cast", ["TRY_CAST(day AS timestamp(9))", "try(CAST(CAST(day AS timestamp) AS timestamp(9)))"])
@pytest.mark.parametrize(
    "rows", ["days JOIN kept ON lower(days.k) = kept.k WHERE", "days WHERE lower(k) IN (SELECT k FROM kept) AND"]
)
def test_a_limit_of_ours_fails_no_row_that_a_join_drops(cast, rows, new_cluster, tables, write_table):
    write_table("days", "FROM (VALUES ('a', DATE '2020-01-01'), ('b', DATE '9999-12-31')) t(k, day)")
    write_table("kept", "SELECT 'a' AS k")
    client = new_cluster(tables).start(1, 1).client()

    assert client.query(f"SELECT count(*) FROM {rows} {cast} IS NOT NULL").rows == [(1,)]


@pytest.mark.parametrize("correlation", ["b.n > a.n - 5", "b.n % 2 = a.n % 2"])
def test_a_risky_condition_does_not_cost_a_subquery_its_key(correlation, new_cluster, tables, write_table):
    """Without the key of IN, there are 10¹¹ pairs."""
    write_table("t", "SELECT range AS n FROM range(500000)")
    client = new_cluster(tables).start(1, 1).client()
    sql = f"SELECT count(*) FROM t a WHERE a.n IN (SELECT b.n FROM t b WHERE {correlation} AND b.n * 2 > 10)"

    query = client.submit(sql)["id"]
    client.wait_ended(query)
    assert client.result(query).rows == [(499_994,)]


@pytest.mark.parametrize(
    "sound, extreme, condition",
    [
        ("60::decimal(38, 2)", "repeat('9', 36)::decimal(38, 2)", "v / 0.5 > 100"),
        ("-1::bigint", "(-9223372036854775808)::bigint", "v / -1 > 0"),
        ("DATE '2027-01-01'", "'infinity'::date", "hour(CAST(v AS timestamp(6) with time zone)) = 0"),
    ],
)
def test_an_extreme_value_fails_no_query_whose_join_drops_it(
    sound, extreme, condition, new_cluster, tables, write_table
):
    write_table("t", f"SELECT i AS id, if(i = 7, {extreme}, {sound}) AS v FROM range(30000) t(i)")
    write_table("good", "SELECT i AS id FROM range(30000) t(i) WHERE i <> 7")
    client = new_cluster(tables).start(1, 1).client()
    with pytest.raises(QueryFailed):
        client.query(f"SELECT count(*) FROM t WHERE {condition}")
    assert client.query(f"SELECT count(*) FROM t JOIN good USING (id) WHERE {condition}").rows == [(29999,)]


def test_a_list_of_pairs_costs_about_what_it_does_after_values(new_cluster, tables, write_table):
    def cpu_seconds(items: str) -> float:
        before = cluster.workers[0].cpu_seconds()
        assert outcome(cluster.client(), f"SELECT count(*) FROM t WHERE (id, s) IN ({items})") == [(2500,)]
        return cluster.workers[0].cpu_seconds() - before

    write_table("t", "SELECT i AS id, i::varchar AS s FROM range(200000) t(i)")
    cluster = new_cluster(tables).start(1, 1)
    pairs = ", ".join(f"({n}, '{n}')" for n in range(0, 200_000, 80))
    hashed, listed = cpu_seconds(f"VALUES {pairs}"), cpu_seconds(pairs)
    assert listed < 0.5 + 3 * hashed


def test_a_subquery_that_gives_a_value_may_be_correlated_by_a_field_of_a_row(new_cluster, tables, write_table):
    write_table("people", "SELECT {'town': 'Oslo', 'zip': 1} AS address")
    write_table("orders", "FROM (VALUES (1, 'Oslo'), (2, 'Rome'), (3, NULL)) t(id, town)")
    rows = "FROM people p WHERE p.address.town = o.town"
    sql = f"SELECT EXISTS (SELECT 1 {rows}), id IN (SELECT address.zip {rows}) FROM orders o ORDER BY id"
    assert new_cluster(tables).start(1, 1).client().query(sql).rows == [(True, True), (False, False), (False, False)]
