"""A replacement that reads its own table undoes no write that was acknowledged while it ran.

The replacement is stopped between its read and its commit: it also reads a table whose bytes the proxy holds back.
"""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import Client
from harness.cluster import DISTRIBUTE
from harness.workloads.writes import Place

HELD = "(SELECT max(length(n_comment)) FROM holdfast.default.nation) > 0"
CONFLICT = ("COMMIT_CONFLICT", True)


@pytest.fixture(params=["warehouse", "rest"])
def url(request, tmp_path, iceberg_rest) -> str:
    (tmp_path / "warehouse").mkdir()
    return f"warehouse:{tmp_path / 'warehouse'}" if request.param == "warehouse" else iceberg_rest.url


@pytest.fixture
def cluster(new_cluster, tpch_on_s3, services, proxy, url):
    settings = {**DISTRIBUTE, "catalog": [f"lake={url}", f"twin={url}"]}
    uncached = {"cache_memory": 0, "cache_disk": 0, "cores": 4}
    return new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker=uncached).start(2, 1)


def outcome(client: Client, query: str) -> str | tuple[str, bool]:
    status = client.wait_ended(query)
    return (status["error"]["code"], status["error"]["retryable"]) if status["state"] == "failed" else status["state"]


def test_a_replacement_conflicts_if_rows_that_it_read_as_current_have_changed(cluster, url, proxy):
    filled, insert = "AS SELECT 1 AS n", "INSERT INTO t VALUES 2"
    # The table, what its replacement reads, what happens meanwhile, the outcome, and the rows in the end.
    cases = [
        (filled, "t", insert, CONFLICT, [1, 2]),
        (filled, "v", insert, CONFLICT, [1, 2]),
        (filled, "twin.{schema}.t", insert, CONFLICT, [1, 2]),
        (filled, "t FOR VERSION AS OF 'main'", insert, CONFLICT, [1, 2]),
        (filled, "(SELECT n FROM t FOR VERSION AS OF {snapshot} UNION SELECT n FROM t)", insert, CONFLICT, [1, 2]),
        (filled, "t", "CREATE OR REPLACE TABLE t (n int)", CONFLICT, []),
        (filled, "t", "ALTER TABLE t ADD COLUMN m int", CONFLICT, [1]),
        ("(n int)", "t", insert, CONFLICT, [2]),
        (filled, "t", "INSERT INTO t SELECT 2 WHERE false", "complete", [10]),
        (filled, "t FOR VERSION AS OF {snapshot}", insert, "complete", [10]),
        (filled, "(VALUES 1) AS given(n)", insert, "complete", [10]),
    ]
    for table, source, meanwhile, expected, rows in cases:
        place = Place(cluster.client(), "lake", url)
        place.run(f"CREATE TABLE t {table}")
        place.run("CREATE VIEW v AS SELECT n FROM t")
        [(snapshot,)] = place.run('SELECT max(snapshot_id) FROM "t$snapshots"')
        sql = f"SELECT n * 10 AS n FROM {source.format(schema=place.schema, snapshot=snapshot)} WHERE {HELD}"
        proxy.hold("/nation/")
        query = place.submit(f"CREATE OR REPLACE TABLE t AS {sql}")["id"]
        place.run(meanwhile)
        assert place.client.status(query)["state"] in ("queued", "running")
        proxy.release()
        assert outcome(place.client, query) == expected, (sql, meanwhile)
        assert [n for (n,) in place.run("SELECT n FROM t ORDER BY n")] == rows, (sql, meanwhile)


@pytest.mark.parametrize("url", ["rest"], indirect=True)
def test_another_engines_append_conflicts_only_if_it_has_rows(cluster, url, proxy, iceberg_rest):
    for appended, expected, rows in [([], "complete", [10]), ([2], CONFLICT, [1, 2])]:
        place = Place(cluster.client(), "lake", url)
        place.run("CREATE TABLE t AS SELECT 1 AS n")
        proxy.hold("/nation/")
        query = place.submit(f"CREATE OR REPLACE TABLE t AS SELECT n * 10 AS n FROM t WHERE {HELD}")["id"]
        iceberg_rest.pyiceberg().load_table((place.schema, "t")).append(pa.table({"n": pa.array(appended, pa.int32())}))
        proxy.release()
        assert outcome(place.client, query) == expected
        assert [n for (n,) in place.run("SELECT n FROM t ORDER BY n")] == rows


def test_a_replacement_beside_a_feed_loses_no_acknowledged_row(cluster, url):
    place, replace = Place(cluster.client(), "lake", url), "CREATE OR REPLACE TABLE t AS SELECT n FROM t WHERE n >= 0"
    place.run("CREATE TABLE t AS SELECT -1 AS n")
    with ThreadPoolExecutor(1) as pool:
        feed = pool.submit(lambda: [place.run(f"INSERT INTO t VALUES {n}") for n in range(15)])
        while not feed.done():
            assert outcome(place.client, place.submit(replace)["id"]) in ("complete", CONFLICT)
        feed.result()
    place.run(replace)
    assert place.run("SELECT n FROM t ORDER BY n") == [(n,) for n in range(15)]


def test_a_write_in_flight_across_an_alteration_commits_if_its_columns_are_unchanged(cluster, url, proxy):
    insert, update = f"INSERT INTO t SELECT 3, 'c' WHERE {HELD}", f"UPDATE t SET n = 3 WHERE n = 2 AND {HELD}"
    harmless = ["ADD COLUMN z int FIRST", "SET PROPERTIES partitioning = ARRAY['s'], sorted_by = ARRAY['z']"]
    for sql, changes, expected, rows in [
        (insert, [*harmless, "SET PROPERTIES format_version = 3"], "complete", [(1, "a"), (2, "b"), (3, "c")]),
        (update, harmless, "complete", [(1, "a"), (3, "b")]),
        (insert, ["DROP COLUMN s", "ADD COLUMN s varchar"], CONFLICT, [(1, None), (2, None)]),
        (update, ["ALTER COLUMN n SET DATA TYPE bigint"], CONFLICT, [(1, "a"), (2, "b")]),
    ]:
        place = Place(cluster.client(), "lake", url)
        place.run("CREATE TABLE t (n, s) AS VALUES (1, 'a'), (2, 'b')")
        proxy.hold("/nation/")
        query = place.submit(sql)["id"]
        for change in changes:
            place.run(f"ALTER TABLE t {change}")
        proxy.release()
        assert outcome(place.client, query) == expected, changes
        assert place.run("SELECT n, s FROM t ORDER BY n") == rows, changes
