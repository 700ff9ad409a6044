"""A node that was given up comes back, with work in hand that others have done meanwhile."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, Oracle, paths, wait_until
from harness.answers.compare import WrongAnswer
from harness.cluster import DISTRIBUTE
from harness.services.etcd import Etcd
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.system.network import Network

# One stage, so that pages are published while a file is still awaited.
EXPORT = "SELECT l_orderkey, l_linenumber FROM lineitem WHERE l_linenumber < 3"
JOIN = """
    SELECT o_custkey, count(*), sum(l_extendedprice) FROM orders JOIN lineitem ON o_orderkey = l_orderkey GROUP BY 1
"""
EARLY_FILE, LAST_FILE = "/lineitem/05.parquet", "/lineitem/11.parquet"
SETTINGS = DISTRIBUTE | {"durability": "lineage", "inline_result_bytes": 0}


def sabotaged(rule: str | None) -> dict:
    """Options for a cluster."""
    binary = paths.SABOTAGE_BINARY if rule else paths.BINARY
    return {"binary": binary, "coordinator": SETTINGS | {"sabotage": rule}, "worker": {"sabotage": rule, "cores": 4}}


@pytest.fixture
def zombie_worker(new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle) -> Callable:
    """The only worker freezes in mid-scan and is declared dead. It thaws when others have redone its work."""

    def play(sql: str, sabotage: str | None = None, links_late: bool = False) -> Cluster:
        cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, **sabotaged(sabotage)).start(workers=1)
        client, zombie = cluster.client(history=history), cluster.workers[0]
        proxy.hold(EARLY_FILE, LAST_FILE)
        query = client.submit(sql)["id"]
        wait_until(lambda: proxy.count(f"held {EARLY_FILE}"), "the scan to stall")
        zombie.freeze()
        proxy.hold(LAST_FILE)
        for _ in range(2):
            cluster.add_worker()
        cluster.wait_until_gone(zombie)
        wait_until(lambda: client.profile(query).where(rerun=True, end="won"), "others to redo its work")
        pages = client.status(query)["pages"]

        if links_late:
            proxy.hold(LAST_FILE, "sequences")
        zombie.thaw()
        cluster.wait_ready()
        if sabotage:
            client.wait_for(query, lambda status: status["pages"] > pages, "the zombie's pages")
        proxy.release()
        tpch_oracle.check(sql, client.result(query))
        return cluster

    return play


@pytest.mark.parametrize("sql", [EXPORT, JOIN], ids=["export", "join"])
def test_a_worker_declared_dead_adds_no_row_and_rejoins(sql, zombie_worker, tpch_oracle):
    cluster = zombie_worker(sql)
    for other in cluster.workers[1:]:
        other.kill()
    tpch_oracle.check(JOIN, cluster.client().query(JOIN))


def test_without_the_winner_rule_the_duplicates_are_caught(zombie_worker):
    with pytest.raises(WrongAnswer):
        zombie_worker(EXPORT, sabotage="winner")


def test_so_are_the_duplicates_that_were_finished_before_their_worker_linked_again(zombie_worker):
    with pytest.raises(WrongAnswer):
        zombie_worker(EXPORT, sabotage="winner", links_late=True)


def test_speculative_attempts_do_not_wait_for_death_to_be_declared(
    new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle
):
    settings = SETTINGS | {"dead_after_seconds": 3600}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings).start(workers=3)
    client = cluster.client(history=history)
    proxy.hold(LAST_FILE)
    query = client.submit(JOIN)["id"]
    wait_until(lambda: proxy.count("held"), "the scan to stall")
    # Workers read ahead, so the file may be asked for before any task has finished.
    frozen = cluster.node(wait_until(lambda: client.profile(query).where(end="won"), "an output")[0].worker)
    frozen.freeze()
    proxy.release()

    tpch_oracle.check(JOIN, client.result(query))
    assert client.nodes()[frozen.id]["state"] == "suspect"


@contextlib.contextmanager
def hosts_and_services(folder: Path, tables: Path, sabotage: str | None) -> Iterator[tuple[Cluster, Etcd, StoreProxy]]:
    with (
        Network(folder) as network,
        Etcd(folder, network=network) as etcd,
        S3(folder, address=network.address) as s3,
        StoreProxy(folder, s3.endpoint, address=network.address) as proxy,
    ):
        places = {"ledger": etcd.url, "store": s3.new_url(), "env": s3.env, "worker_env": proxy.env}
        with Cluster(folder, s3.upload(tables), network=network, **places, **sabotaged(sabotage)) as cluster:
            yield cluster.start(coordinators=2, workers=3), etcd, proxy


def has_a_row_twice(client: Client, query: str) -> bool:
    pages = (client.page(query, number) for number in range(client.status(query)["pages"]))
    rows = [tuple(row.values()) for page in pages for row in page.table.to_pylist()]
    return len(set(rows)) < len(rows)


@pytest.fixture
def zombie_owner(tmp_path, tpch, history, tpch_oracle: Oracle) -> Callable:
    """The owner is cut off from the ledger with pages ready to publish, and gets through after a successor has."""

    def play(sabotage: str | None = None) -> None:
        with hosts_and_services(tmp_path, tpch, sabotage) as (cluster, etcd, proxy):
            zombie, successor = cluster.coordinators
            through_zombie, client = (Client([node.url], history=history) for node in (zombie, successor))
            successor.freeze()
            proxy.hold("/pages/", LAST_FILE)
            query = through_zombie.submit(EXPORT)["id"]
            wait_until(lambda: proxy.count("held /pages/"), "a page to be written")
            cluster.network.partition([zombie], etcd.members)
            proxy.hold(LAST_FILE)
            wait_until(lambda: zombie.events("append_unknown"), "the owner to try to publish")
            successor.thaw()
            client.wait_for(query, lambda status: status["owner"] == successor.id and status["pages"], "a takeover")
            first = client.page(query, 0)

            cluster.network.heal()
            wait_until(lambda: zombie.events("append_conflict" if sabotage else "query_lost"), "it to reach the ledger")
            if sabotage:
                # Or the successor could end the query first, and nothing after that is read.
                wait_until(lambda: has_a_row_twice(client, query), "the zombie's pages")
            proxy.release()
            tpch_oracle.check(EXPORT, client.result(query))
            assert through_zombie.page(query, 0) == first
            assert client.wait_ended(query)["owner"] == successor.id

    return play


def test_an_owner_that_was_cut_off_publishes_nothing(zombie_owner):
    zombie_owner()


def test_without_fencing_its_pages_are_caught(zombie_owner):
    with pytest.raises(WrongAnswer):
        zombie_owner(sabotage="fencing")


def test_an_owner_that_wakes_after_its_queries_have_expired_lets_go_of_them(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"retention_seconds": 3, "max_running_adhoc": 2}).start(2, 0)
    zombie, peer = cluster.coordinators
    at_zombie, at_peer = Client([zombie.url], patience=30), Client([peer.url])
    queries = [at_zombie.submit("SELECT 1")["id"] for _ in range(3)]
    zombie.freeze()
    cluster.add_worker(join=peer.url)
    for query in queries:
        wait_until(lambda query=query: at_peer.request("GET", f"/v1/queries/{query}").status == 410, "its expiry")

    zombie.thaw()
    cluster.wait_ready()
    # For a moment its peer still believes that it reaches no worker, and may take a new query from it.
    wait_until(lambda: at_zombie.status(at_zombie.query("SELECT 2").id)["owner"] == zombie.id, "it to run a query")
