"""A change of rows is serializable beside other writers, and takes effect once whichever node is lost."""

import functools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import Client, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.gateway import Gateway
from harness.services.iceberg_rest import IcebergRest
from harness.services.trap import Trap
from harness.workloads.changes import UPKEEP, Changes, unless_in_conflict
from harness.workloads.writes import Place, data_files, live_files

# True, but only once the proxy lets that table's bytes through. It stops a statement between its read and its commit.
HELD = "(SELECT max(length(n_comment)) FROM holdfast.default.nation) > 0"
CONFLICT = ("COMMIT_CONFLICT", True)
ORDERS = "SELECT o_orderkey AS k, o_comment AS v FROM holdfast.default.orders"


@pytest.fixture
def start(new_cluster, tpch_on_s3, services, proxy):
    def start(url: str, **settings):
        settings = {**DISTRIBUTE, "catalog": f"lake={url}", "sweep_seconds": 1, **settings}
        uncached = {"cache_memory": 0, "cache_disk": 0, "cores": 4}
        cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker=uncached)
        return cluster.start(2, 2)

    return start


@pytest.fixture
def url(request, tmp_path, iceberg_rest) -> str:
    (tmp_path / "warehouse").mkdir()
    return f"warehouse:{tmp_path / 'warehouse'}" if request.param == "warehouse" else iceberg_rest.url


@pytest.fixture
def gateway(request, tmp_path):
    """Before a REST catalog of its own, since the removal of orphan files loads every table. `None` for a warehouse."""
    if request.param == "warehouse":
        yield None
        return
    with IcebergRest(tmp_path / "iceberg-rest") as server, Gateway(server.url) as gateway:
        yield gateway


def outcome(client: Client, query: str) -> str | tuple[str, bool]:
    status = client.wait_ended(query)
    return (status["error"]["code"], status["error"]["retryable"]) if status["state"] == "failed" else status["state"]


def upsert(part: int, n: int, held: str = "true") -> str:
    return f"""MERGE INTO t USING (SELECT {n} AS n WHERE {held}) s ON t.part = {part} AND t.n = s.n
        WHEN NOT MATCHED THEN INSERT VALUES ({part}, s.n)"""


@pytest.mark.parametrize(("url", "version"), [("warehouse", 3), ("rest", 2)], indirect=["url"])
def test_a_change_conflicts_only_with_writers_of_what_it_read(start, url, version, proxy):
    client, update = start(url).client(), f"UPDATE t SET n = n * 10 WHERE part = 1 AND n % 2 = 1 AND {HELD}"
    absent = f"""MERGE INTO t USING (SELECT * FROM (VALUES 1, 7) v(n) WHERE {HELD}) s ON t.part = 1 AND t.n = s.n
        WHEN NOT MATCHED THEN INSERT VALUES (1, s.n)"""
    skew = f"DELETE FROM t WHERE part = 1 AND (SELECT count(*) FROM v) = 2 AND {HELD}"
    # The statement, what happens meanwhile, the outcome, and the values in the end. They begin as 1, 2 and 3, 4.
    cases = [
        (update, "UPDATE t SET n = n + 4 WHERE n = 1", CONFLICT, [2, 3, 4, 5]),
        (update, "DELETE FROM t WHERE n = 1", CONFLICT, [2, 3, 4]),
        (update, "DELETE FROM t WHERE part = 1", CONFLICT, [3, 4]),
        (update, "TRUNCATE TABLE t", CONFLICT, []),
        (update, "INSERT INTO t VALUES (1, 5)", CONFLICT, [1, 2, 3, 4, 5]),
        (update, "CREATE OR REPLACE TABLE t WITH (partitioning = ARRAY['part']) AS TABLE t", CONFLICT, [1, 2, 3, 4]),
        (update, "UPDATE t SET n = n + 4 WHERE n = 3", "complete", [2, 4, 7, 10]),
        (update, "DELETE FROM t WHERE part = 2", "complete", [2, 10]),
        (f"DELETE FROM t WHERE part = 1 AND {HELD}", "DELETE FROM t WHERE part = 2", "complete", []),
        (f"DELETE FROM t WHERE n * n = 1 AND {HELD}", "DELETE FROM t WHERE n = 3", "complete", [2, 4]),
        (upsert(1, 7, HELD), upsert(1, 7), CONFLICT, [1, 2, 3, 4, 7]),
        (upsert(1, 7, HELD), upsert(2, 7), "complete", [1, 2, 3, 4, 7, 7]),
        (absent, "DELETE FROM t WHERE n = 1", CONFLICT, [2, 3, 4]),
        (skew, "DELETE FROM t WHERE part = 2", CONFLICT, [1, 2]),
        (skew, "INSERT INTO t VALUES (3, 5)", "complete", [3, 4, 5]),
    ]
    for sql, meanwhile, expected, values in cases:
        place = Place(client, "lake", url)
        place.run(f"""CREATE TABLE t (part, n) WITH (format_version = {version}, partitioning = ARRAY['part'])
            AS VALUES (1, 1), (1, 2), (2, 3), (2, 4)""")
        if sql == skew:
            place.run("CREATE VIEW v AS SELECT n FROM t WHERE part = 2")
        proxy.hold("/nation/")
        query = place.submit(sql)["id"]
        place.run(meanwhile)
        assert client.status(query)["state"] in ("queued", "running")
        proxy.release()
        assert outcome(client, query) == expected, (sql, meanwhile)
        assert [n for (n,) in place.run("SELECT n FROM t ORDER BY n")] == values, (sql, meanwhile)


@pytest.mark.parametrize("url", ["warehouse"], indirect=True)
def test_a_count_from_metadata_is_a_read_though_another_copy_of_its_scan_has_a_filter(start, url, proxy):
    place = Place(start(url).client(), "lake", url)
    place.run(f"CREATE TABLE t WITH (partitioning = ARRAY['part']) AS SELECT k % 2 AS part, k AS n FROM ({ORDERS})")
    total = "WITH c AS (TABLE t) SELECT (SELECT count(*) FROM c) + (SELECT sum(n) FROM c WHERE part = 1)"
    proxy.hold("/nation/")
    query = place.submit(f"UPDATE t SET n = ({total}) WHERE part = 1 AND n = 1 AND {HELD}")["id"]
    place.run("DELETE FROM t WHERE part = 0")
    proxy.release()
    assert outcome(place.client, query) == CONFLICT


def race_merges(changes: Changes) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(changes.merge, map(random.Random, range(24))))
    # Of four that race, at least one commits.
    assert len(changes.completed) >= 6


@pytest.mark.parametrize("url", ["warehouse"], indirect=True)
def test_merges_that_race_on_a_disk_equal_a_serial_order(start, url):
    changes = Changes(
        unless_in_conflict(Place(start(url, listed_files=0).client(), "lake", url).run), "format_version = 2"
    )
    race_merges(changes)
    changes.check()


@pytest.mark.parametrize(("gateway", "version"), [("warehouse", 2), ("rest", 3)], indirect=["gateway"])
def test_changes_and_reads_beside_upkeep_and_losses_equal_a_serial_order(start, gateway, version, s3):
    url = gateway.url if gateway else f"warehouse:{s3.new_url()}"
    cluster, stop = start(url, listed_files=0, least_orphan_age_seconds=0), threading.Event()
    place = Place(cluster.client(), "lake", url)
    changes = Changes(unless_in_conflict(place.run), f"format_version = {version}")
    race_merges(changes)

    def repeat(step, seed: int) -> None:
        draw = random.Random(seed)
        while not stop.is_set():
            step(draw)

    def has_kept_up(steps: int) -> bool:
        return changes.upkeep_steps >= steps or any(thread.done() for thread in threads)

    steps = [changes.merge, changes.insert_update_delete] * 2
    steps += [lambda _: changes.keep_up(), lambda _: changes.read()]
    with ThreadPoolExecutor(len(steps)) as pool:
        threads = [pool.submit(repeat, step, seed) for seed, step in enumerate(steps)]
        try:
            for done in range(4, 2 * len(UPKEEP), 5):
                wait_until(functools.partial(has_kept_up, done), "more upkeep")
                if gateway:
                    # The catalog makes these commits, and their answers are lost.
                    gateway.on("add-snapshot", lambda request: request.forward() and None, times=2)
                cluster.coordinators[0].kill()
                cluster.workers[0].kill()
                cluster.add_coordinator()
                cluster.add_worker()
                cluster.wait_ready()
        finally:
            stop.set()
    for thread in threads:
        thread.result()
    changes.check()
    # Beside the writers, each compaction may have conflicted.
    for step in UPKEEP[:2]:
        place.run(f"ALTER TABLE t {step}")
    changes.check()


def test_a_merge_takes_effect_once_when_its_workers_and_its_owner_are_killed(start, iceberg_rest, proxy):
    with Trap(iceberg_rest.url) as trap:
        cluster = start(trap.url, listed_files=0)
        place = Place(cluster.client(), "lake", iceberg_rest.url)
        place.run(f"CREATE TABLE t WITH (format_version = 3) AS SELECT *, 0 AS n FROM ({ORDERS}) WHERE k % 4 = 0")
        # Chance chooses the rows, so deletes and inserts from different attempts would not add up.
        merge = f"""MERGE INTO t USING ({ORDERS}) s ON t.k = s.k
            WHEN MATCHED AND random() < 0.5 THEN UPDATE SET n = n + 1"""
        total, committed = 0, set(data_files(place.iceberg("t")))
        for when in ("before", "after"):
            proxy.hold("/orders/03.parquet")
            catch = trap.catch(r"^POST .*/tables/t$", when)
            status = place.submit(merge)
            place.client.wait_for(status["id"], lambda status: status["stats"]["tasks_finished"] >= 3)
            cluster.workers[-2].kill()
            cluster.add_worker()
            proxy.release()
            catch.wait()
            owner = cluster.node(status["owner"])
            owner.kill()
            [(count,)] = Client([it.url for it in cluster.coordinators if it is not owner]).result(status["id"]).rows
            cluster.add_coordinator()
            catch.release()
            cluster.wait_ready()
            place.client, total = cluster.client(), total + count
            assert count and place.run("SELECT count(*), count(DISTINCT k), sum(n) FROM t") == [(37_500, 37_500, total)]
            table = place.iceberg("t")
            committed |= {"/".join(file.file_path.split("/")[-2:]) for file in live_files(table)}
        wait_until(lambda: data_files(table) == committed, "the files of lost attempts to go")


def test_a_truncate_whose_answer_is_lost_spares_a_later_row(start, iceberg_rest):
    with Trap(iceberg_rest.url) as trap:
        place = Place(start(trap.url).client(), "lake", iceberg_rest.url)
        place.run("CREATE TABLE t AS SELECT BIGINT '1' AS n")
        catch = trap.catch(r"^POST .*/tables/t$", "after")
        query = place.submit("TRUNCATE TABLE t")["id"]
        catch.wait()
        iceberg_rest.pyiceberg().load_table((place.schema, "t")).append(pa.table({"n": [2]}))
        catch.release(answer=False)
        assert (outcome(place.client, query), place.run("TABLE t")) == ("complete", [(2,)])
