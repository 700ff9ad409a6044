"""A write takes effect once and whole, and its query's state says so, whatever strikes around its commit.

A trap stops the one request that commits, just before or just after the catalog has carried it out.
The warehouse is in S3.
"""

import io
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.workloads.writes import Place

# No commit begins with a DELETE. The collector sends those for earlier statements, and must not spring a trap.
COMMITS = {"local": r"^PUT .*/_catalog/", "lake": r"^POST .*/(tables/.+|views|namespaces)$"}
ORDERS = "SELECT o_orderkey AS k, o_comment AS v FROM holdfast.default.orders"
NATIONS = "SELECT n_nationkey AS k FROM holdfast.default.nation"


@pytest.fixture(params=COMMITS)
def catalog(request) -> str:
    return request.param


@pytest.fixture
def trap(catalog, s3, iceberg_rest):
    with Trap(s3.endpoint if catalog == "local" else iceberg_rest.url) as trap:
        yield trap


@pytest.fixture
def url(catalog, trap, s3) -> str:
    return f"warehouse:{s3.new_url()}" if catalog == "local" else trap.url


@pytest.fixture
def start(new_cluster, tpch_on_s3, services, proxy, catalog, trap, url):
    def start(coordinators: int = 2, **settings) -> tuple[Cluster, Place]:
        options = services | {"worker_env": proxy.env} | ({"env": s3_env(trap.url)} if catalog == "local" else {})
        settings = {**DISTRIBUTE, "catalog": f"{catalog}={url}", "sweep_seconds": 1, **settings}
        cluster = new_cluster(tpch_on_s3, **options, coordinator=settings).start(coordinators, 2)
        return cluster, Place(cluster.client(), catalog, url)

    return start


def contents(place: Place) -> dict[str, int]:
    return {name: place.run(f"SELECT count(*) FROM {name}")[0][0] for (name,) in place.run("SHOW TABLES")}


@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("fault", ["kill", "freeze", "lost answer"])
def test_each_kind_of_statement_takes_effect_once(fault, when, start, catalog, trap):
    cluster, place = start()
    for sql, count, expected in [
        (f"CREATE TABLE a AS {NATIONS}", 25, {"a": 25}),
        (f"INSERT INTO a {NATIONS}", 25, {"a": 50}),
        ("CREATE OR REPLACE TABLE a AS SELECT * FROM a UNION ALL VALUES 7", 51, {"a": 51}),
        ("ALTER TABLE a RENAME TO b", 0, {"b": 51}),
        ("CREATE VIEW v AS SELECT 1 AS k", 0, {"b": 51, "v": 1}),
        ("DROP TABLE b", 0, {"v": 1}),
    ]:
        catch, client = trap.catch(COMMITS[catalog], when), place.client
        status = place.submit(sql)
        catch.wait()
        owner = cluster.node(status["owner"])
        if fault == "lost answer":
            catch.release(answer=False)
        else:
            owner.kill() if fault == "kill" else owner.freeze()
            client = Client([node.url for node in cluster.coordinators if node is not owner])
        assert client.result(status["id"]).rows == [(count,)], sql
        if fault != "lost answer":
            assert client.status(status["id"])["stats"]["takeovers"] >= 1
            cluster.add_coordinator() if fault == "kill" else owner.thaw()
            catch.release()
            cluster.wait_ready()
        assert contents(place) == expected, sql


@pytest.mark.parametrize("catalog", ["local"], indirect=True)
def test_in_a_warehouse_a_late_request_cannot_strike_whatever_has_the_name_by_then(start, trap):
    cluster, place = start()
    for late, meanwhile, expected in [
        (f"CREATE TABLE t AS {NATIONS}", ["DROP TABLE t"], {}),
        ("CREATE TABLE t (k bigint)", [], {"t": 0}),
        ("ALTER TABLE t RENAME TO u", ["DROP TABLE u", f"CREATE TABLE t AS {NATIONS}"], {"t": 25}),
        ("DROP TABLE t", ["CREATE TABLE t AS SELECT 1 AS k"], {"t": 1}),
    ]:
        catch, everybody = trap.catch(COMMITS["local"], "before"), place.client
        status = place.submit(late)
        catch.wait()
        owner = cluster.node(status["owner"])
        owner.freeze()
        place.client = Client([node.url for node in cluster.coordinators if node is not owner])
        place.client.result(status["id"])
        for sql in meanwhile:
            place.run(sql)
        owner.thaw()
        catch.release()
        wait_until(lambda: Client([owner.url]).status(status["id"])["state"] == "complete", "the owner to wake")  # noqa: B023
        cluster.wait_ready()
        place.client = everybody
        assert contents(place) == expected, late


def test_a_commit_that_another_overtakes_is_made_again_on_top_of_it(start, catalog, trap):
    cluster, place = start()
    place.run("CREATE TABLE t (k bigint)")
    catch = trap.catch(COMMITS[catalog], "before")
    slow = place.submit(f"INSERT INTO t {NATIONS}")
    catch.wait()
    place.client = Client([node.url for node in cluster.coordinators if node.id != slow["owner"]])
    place.run("INSERT INTO t VALUES 100")
    catch.release()
    assert place.client.result(slow["id"]).rows == [(25,)]
    assert place.run("SELECT count(*), sum(k) FROM t") == [(26, 400)]


def test_a_table_that_is_renamed_while_its_commit_is_in_doubt_is_found(start, catalog, trap):
    cluster, place = start()
    place.run("CREATE TABLE t (k bigint)")
    catch = trap.catch(COMMITS[catalog], "after")
    doubted = place.submit(f"INSERT INTO t {NATIONS}")
    catch.wait()
    place.client = Client([node.url for node in cluster.coordinators if node.id != doubted["owner"]])
    place.run("ALTER TABLE t RENAME TO u")
    place.run("CREATE TABLE t (k bigint)")
    catch.release(answer=False)
    assert place.client.result(doubted["id"]).rows == [(25,)]
    assert contents(place) == {"t": 0, "u": 25}


def test_a_cancel_or_a_limit_wins_before_the_commit_and_not_after(start, catalog, trap, proxy):
    _, place = start()
    place.run("CREATE TABLE t (k bigint, v varchar)")
    proxy.hold("/orders/03.parquet")
    early = place.submit(f"INSERT INTO t {ORDERS}")["id"]
    place.client.wait_for(early, lambda status: status["stats"]["tasks_finished"] >= 3)
    assert place.client.cancel(early)["state"] == "cancelled"
    with pytest.raises(QueryFailed, match="EXCEEDED_TIME_LIMIT"):
        place.run(f"INSERT INTO t {ORDERS}", limits={"query_max_run_time": "1s"})
    proxy.release()

    # The collector may only now record, in a warehouse's log, that the last write was given up. That is not the commit.
    late = "cancelled-too-late"
    catch = trap.catch(COMMITS[catalog], "before", body=late.encode())
    place.submit("INSERT INTO t VALUES (1, 'a')", id=late, limits={"query_max_run_time": "5s"})
    catch.wait()
    trap.down = True
    status = place.client.cancel(late)
    assert (status["state"], status["committing"]) == ("running", True)
    assert place.client.request("DELETE", f"/v1/query/{late}").json()["error"]["code"] == "TOO_LATE_TO_CANCEL"
    time.sleep(2)
    catch.release(answer=False)
    trap.down = False
    status = place.client.wait_ended(late)
    assert status["state"] == "complete" and status["elapsed_ms"] > 5000
    assert contents(place) == {"t": 1}


@pytest.mark.parametrize("catalog", ["lake"], indirect=True)
def test_a_write_fails_if_its_catalog_is_down_before_anything_was_sent(start, trap, proxy):
    _, place = start(stall_seconds=2)
    place.run("CREATE TABLE t (k bigint)")
    proxy.hold("/nation/")
    query = place.submit(f"INSERT INTO t {NATIONS}")["id"]
    trap.down = True
    proxy.release()
    assert place.client.wait_ended(query)["error"]["code"] == "CATALOG_UNAVAILABLE"
    trap.down = False
    assert contents(place) == {"t": 0}


def rows_in_files(s3, url: str) -> int:
    """Of every Parquet file in a warehouse, named by a snapshot or not."""
    place = urlsplit(url.removeprefix("warehouse:"))
    listed = s3.client.list_objects_v2(Bucket=place.netloc, Prefix=place.path[1:])["Contents"]
    try:
        files = [
            s3.client.get_object(Bucket=place.netloc, Key=it["Key"]) for it in listed if it["Key"].endswith(".parquet")
        ]
        return sum(pq.read_metadata(io.BytesIO(file["Body"].read())).num_rows for file in files)
    except s3.client.exceptions.NoSuchKey:
        return -1


@pytest.mark.parametrize("catalog", ["local"], indirect=True)
def test_files_of_workers_that_were_given_up_are_not_committed_and_are_removed(start, proxy, s3, url):
    cluster, place = start(dead_after_seconds=2, retention_seconds=40)
    proxy.hold("/data/")
    query = place.submit(f"CREATE TABLE t AS SELECT *, random() AS noise FROM ({ORDERS})")
    wait_until(lambda: proxy.count("held") >= 2, "files to be on their way")
    zombies = cluster.workers
    for worker in zombies:
        worker.freeze()
    cluster.node(query["owner"]).kill()
    proxy.release()
    wait_until(lambda: rows_in_files(s3, url) > 0, "the files of attempts that will never be reported")
    cluster.add_worker()
    assert place.client.result(query["id"]).rows == [(150_000,)]
    for worker in zombies:
        worker.thaw()
    wait_until(lambda: rows_in_files(s3, url) == 150_000, "the losers' files to go")
    assert place.run("SELECT count(*), count(DISTINCT k), count(DISTINCT noise) FROM t") == [(150_000,) * 3]
    place.run("DROP TABLE t")
    wait_until(lambda: rows_in_files(s3, url) == 0, "the dropped table's files to go")


def test_under_load_and_losses_a_table_has_exactly_the_writes_that_are_complete(start):
    cluster, place = start(coordinators=3)
    place.run("CREATE TABLE t (writer bigint, k bigint) WITH (partitioning = ARRAY['bucket(k, 3)'])")
    stop, numbers, states = threading.Event(), iter(range(10**6)), {}

    def write(seed: int) -> None:
        draw = random.Random(seed)
        while not stop.is_set():
            number = next(numbers)
            query = place.submit(f"INSERT INTO t SELECT {number}, k FROM ({ORDERS}) WHERE k <= 4000")["id"]
            if draw.random() < 0.3:
                time.sleep(draw.random() * 0.6)
                answer = place.client.cancel(query)
                assert answer["state"] != "running" or answer["committing"]
            states[number] = place.client.wait_ended(query)["state"]

    draw = random.Random(18)
    with ThreadPoolExecutor(6) as pool:
        writers = [pool.submit(write, seed) for seed in range(6)]
        try:
            for _ in range(8):
                ended = len(states)
                wait_until(lambda: len(states) >= ended + 4, "more writes to end")  # noqa: B023
                draw.choice(cluster.coordinators).kill()
                draw.choice(cluster.workers).kill()
                cluster.add_coordinator()
                cluster.add_worker()
                cluster.wait_ready()
        finally:
            stop.set()
    for writer in writers:
        writer.result()
    assert "failed" not in states.values()
    expected = [(number, 1000, 1000) for number, state in sorted(states.items()) if state == "complete"]
    assert place.run("SELECT writer, count(*), count(DISTINCT k) FROM t GROUP BY 1 ORDER BY 1") == expected
