"""The store is slow, throttles, goes down or loses a replica. That costs time, or gives an error that says to retry."""

import math
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Cluster, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import S3, s3_env

EXPORT = "SELECT o_orderkey, o_comment FROM orders"
# So that every output and every page passes through the store.
THROUGH_THE_STORE = DISTRIBUTE | {"durability": "write-through", "inline_result_bytes": 0}


@pytest.fixture
def cluster(new_cluster, tpch_on_s3, services, proxy) -> Cluster:
    places = services | {"env": proxy.env}
    return new_cluster(tpch_on_s3, **places, coordinator=THROUGH_THE_STORE, worker={"cores": 4}).start(2, 3)


@pytest.mark.parametrize(
    "conditions", [{"median_ms": 50, "p99_ms": 1000}, {"throttle": 0.25}], ids=["slow", "throttling"]
)
def test_no_query_fails_while_it_is_strained_and_a_worker_dies(conditions, cluster, proxy, new_load):
    with new_load(cluster).running() as load:
        proxy.set(**conditions)
        cluster.workers[0].kill()
        load.advances()
        proxy.set()


def test_queries_go_on_after_an_outage(cluster, proxy, new_load):
    with new_load(cluster, may_fail=True).running():
        proxy.set(down=True)
        cluster.workers[0].kill()
        wait_until(lambda: proxy.count("dropped") >= 100, "nodes to keep trying")
        proxy.set()


def test_no_page_is_published_that_the_store_does_not_have(new_cluster, tpch, services, proxy, history, tpch_oracle):
    cluster = new_cluster(tpch, **services | {"env": proxy.env}, coordinator=DISTRIBUTE).start()
    client = cluster.client(history=history)
    proxy.set(down=True)
    query = client.submit(EXPORT)["id"]
    wait_until(lambda: cluster.coordinators[0].events("attempt_failed"), "a task to give up on the store")
    assert client.status(query)["pages"] == 0

    proxy.set()
    tpch_oracle.check(EXPORT, client.result(query))


def test_a_lost_replica_loses_no_table_output_or_page(tmp_path, new_cluster, tpch, etcd, new_load, history):
    with S3(tmp_path) as s3:
        places = {"ledger": etcd.new_url(), "store": s3.new_url(), "env": s3.env}
        cluster = new_cluster(s3.upload(tpch), **places, coordinator=THROUGH_THE_STORE).start()
        client = cluster.client(history=history)
        before = client.query(EXPORT, page_rows=5000)
        with new_load(cluster).running():
            s3.volumes[0].kill()
            # New nodes have nothing in their caches.
            for add, old in ((cluster.add_coordinator, cluster.coordinators), (cluster.add_worker, cluster.workers)):
                for node in old:
                    add()
                    cluster.wait_ready()
                    node.kill()
        assert client.result(before.id) == before


def test_ended_queries_that_wait_for_a_full_store_hold_up_no_takeover(new_cluster, tpch, s3, proxy):
    cluster = new_cluster(tpch, store=s3.new_url(), env=proxy.env).start(1, 1)
    client = cluster.client()
    proxy.set(full=True)
    # What is left of each is too large for the ledger, so it cannot be retired.
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(client.query, [f"SELECT 1 -- {secrets.token_hex(4000)}"] * 160))
    cluster.workers[0].kill()
    # A successor tries again for all of them at once, as their owner would after 15 s.
    cluster.coordinators[0].kill()
    before = proxy.count("refused_writes")
    cluster.add_coordinator()
    wait_until(lambda: proxy.count("refused_writes") > before + 200, "it to try")

    owner = cluster.add_coordinator()
    query = Client([owner.url]).submit("SELECT count(*) FROM nation WHERE n_name > 'B'")["id"]
    owner.kill()
    wait_until(lambda: client.status(query)["owner"] != owner.id, "a takeover", timeout=30)


def test_a_page_that_is_collected_while_it_is_read_gives_its_querys_own_error(new_cluster, tpch, s3):
    def too_late(_: Request) -> Answer:
        is_asked_for.set()
        has_ended.wait(120)
        return Answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    is_asked_for, has_ended = threading.Event(), threading.Event()
    with Gateway(s3.endpoint) as gateway, ThreadPoolExecutor(1) as pool:
        gateway.on("^GET [^?]*/pages/q/", too_late, math.inf)
        client = (
            new_cluster(tpch, store=s3.new_url(), env=s3_env(gateway.url), coordinator=DISTRIBUTE).start(1, 1).client()
        )
        # It pauses for its reader long before its end.
        client.submit("TABLE lineitem", id="q", limits={"result_max_unread_size": "1kB"})
        client.wait_for("q", lambda status: status["pages"] and status["waiting_for"] == "reader")
        reading = pool.submit(client.request, "GET", "/v1/queries/q/pages/0")
        assert is_asked_for.wait(120)
        client.cancel("q")
        has_ended.set()
        assert reading.result().json()["error"]["code"] == "CANCELLED"
