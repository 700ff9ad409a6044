"""A query's owner goes away in each way that it can, and another coordinator carries the query on.

The store holds back one file, so that the query is half done when the fault comes, however busy the machine is.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from harness import Client, Cluster, Result, tpc, wait_until
from harness.cluster import DISTRIBUTE, Node

JOIN = """
    SELECT o_custkey, count(*), sum(l_extendedprice)
    FROM orders JOIN lineitem ON o_orderkey = l_orderkey
    GROUP BY 1
"""
# One stage, so the pages of the other files are published while the held one is awaited.
EXPORT = "SELECT l_orderkey, l_linenumber, random() AS noise FROM lineitem"
FAULTS: dict[str, Callable[[Node], object]] = {
    "notice": lambda node: node.notice(120),
    "kill": Node.kill,
    "vanish": Node.vanish,
}


@pytest.fixture
def cluster(new_cluster, tpch_on_s3, services, proxy) -> Cluster:
    return new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=DISTRIBUTE).start(3, 3)


@pytest.fixture
def client(cluster, history) -> Client:
    return cluster.client(history=history)


def start_and_stall(client: Client, proxy, sql: str, **options) -> dict:
    proxy.hold("/lineitem/11.parquet")
    query = client.submit(sql, **options)["id"]
    wait_until(lambda: proxy.count("held"), "the scan to reach the held file")
    return client.wait_for(query, lambda status: status["stats"]["tasks_finished"] >= 10)


def successor(cluster: Cluster, history, status: dict) -> dict:
    """The status once a live coordinator other than the owner in `status` owns the query."""
    others = {node.id: node.url for node in cluster.coordinators if node.id != status["owner"]}
    client = Client(list(others.values()), history=history)
    return client.wait_for(status["id"], lambda later: later["owner"] in others, "a takeover")


@pytest.mark.parametrize("fault", FAULTS)
def test_the_successor_adopts_the_work_done_so_far(fault, cluster, client, proxy, history, tpch_oracle):
    status = start_and_stall(client, proxy, JOIN)
    owner = cluster.node(status["owner"])
    FAULTS[fault](owner)
    successor(cluster, history, status)
    if fault == "notice":
        assert owner.process.wait(60) == 0
    proxy.release()

    tpch_oracle.check(JOIN, client.result(status["id"]))
    stats = client.wait_ended(status["id"])["stats"]
    assert stats["takeovers"] == 1
    assert stats["tasks_rerun"] < stats["tasks"] / 10


def test_each_successor_dies_in_turn(cluster, client, proxy, history, tpch_oracle):
    status = start_and_stall(client, proxy, JOIN)
    for _ in range(4):
        cluster.node(status["owner"]).kill()
        cluster.add_coordinator()
        status = successor(cluster, history, status)
    proxy.release()
    tpch_oracle.check(JOIN, client.result(status["id"]))


def test_all_coordinators_die_together(cluster, client, proxy, history, tpch_oracle):
    status = start_and_stall(client, proxy, JOIN)
    port = urlsplit(cluster.coordinators[0].url).port
    for node in cluster.coordinators:
        node.kill()
    proxy.release()
    cluster.add_coordinator(port=port)

    tpch_oracle.check(JOIN, client.result(status["id"]))
    stats = client.wait_ended(status["id"])["stats"]
    assert stats["tasks_rerun"] < stats["tasks"] / 10


@pytest.mark.parametrize("wakes", ["while it runs", "after its end"])
def test_a_frozen_owner_wakes_and_changes_no_page(wakes, cluster, client, proxy, history, tpch_oracle):
    status = start_and_stall(client, proxy, EXPORT, page_rows=5000)
    query, zombie = status["id"], cluster.node(status["owner"])
    others = Client([url for url in cluster.urls() if url != zombie.url], history=history)
    first = client.page(query, 0)
    zombie.freeze()
    new_owner = successor(cluster, history, status)["owner"]
    if wakes == "while it runs":
        zombie.thaw()
    proxy.release()
    pages = [first, *others.pages(query, first=1, acknowledge=True)]
    zombie.thaw()

    result = Result(query, pa.concat_tables(page.table for page in pages).drop_columns("noise"), len(pages))
    tpch_oracle.check("SELECT l_orderkey, l_linenumber FROM lineitem", result)
    through_zombie = Client([zombie.url], history=history)
    assert list(through_zombie.pages(query)) == pages
    assert through_zombie.status(query)["owner"] == new_owner
    cluster.wait_ready()
    tpch_oracle.check(JOIN, through_zombie.query(JOIN))


def test_coordinators_are_replaced_one_after_another_under_load(cluster, client, proxy, history, tpch_oracle):
    queries = list(tpc.queries("tpch").values()) * 3
    proxy.hold("/lineitem/11.parquet")
    first = client.submit(queries[0], page_rows=20)["id"]
    with ThreadPoolExecutor(6) as pool:
        results = [pool.submit(client.result, first, acknowledge=True)]
        results += [pool.submit(client.query, sql, page_rows=20, acknowledge=True) for sql in queries[1:]]
        # The faults below strike whoever is oldest, who may own nothing just then. This one is sure to hit a query.
        try:
            status = client.wait_for(first, lambda status: status["stats"]["tasks_finished"])
            cluster.node(status["owner"]).kill()
            cluster.add_coordinator()
            successor(cluster, history, status)
        finally:
            proxy.release()
        for turn, fault in enumerate(["kill", "notice", "vanish"] * 2):
            results[turn * 9].result()
            FAULTS[fault](cluster.coordinators[0])
            cluster.add_coordinator()
    for sql, result in zip(queries, results, strict=True):
        tpch_oracle.check(sql, result.result())
    assert client.status(first)["stats"]["takeovers"]
