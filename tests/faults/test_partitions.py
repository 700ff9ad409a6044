"""Each node has a network namespace of its own. Queries complete while packets between some of them are dropped."""

from collections.abc import Iterator

import pytest

from harness import Client, Cluster
from harness.cluster import DISTRIBUTE
from harness.services.etcd import Etcd
from harness.services.s3 import S3
from harness.system.network import Network


def worker_from_workers(cluster: Cluster, etcd: Etcd) -> None:
    cluster.network.partition(cluster.workers[:1], cluster.workers[1:])


def worker_from_coordinators(cluster: Cluster, etcd: Etcd) -> None:
    cluster.network.partition(cluster.workers[:1], cluster.coordinators)


def worker_unheard_by_one_coordinator(cluster: Cluster, etcd: Etcd) -> None:
    cluster.network.partition(cluster.workers[:1], cluster.coordinators[:1], one_way=True)


def worker_from_the_store(cluster: Cluster, etcd: Etcd) -> None:
    cluster.workers[0].host.ignore([Network.address])


def coordinator_from_all_workers(cluster: Cluster, etcd: Etcd) -> None:
    cluster.network.partition(cluster.coordinators[:1], cluster.workers)


def two_halves(cluster: Cluster, etcd: Etcd) -> None:
    minority = [cluster.coordinators[0], *cluster.workers[:2], etcd.leader()]
    cluster.network.partition(minority, [member for member in cluster.nodes + etcd.members if member not in minority])


@pytest.fixture
def site(tmp_path, tpch) -> Iterator[tuple[Cluster, Etcd]]:
    with (
        Network(tmp_path) as network,
        Etcd(tmp_path, network=network) as etcd,
        S3(tmp_path, address=network.address) as s3,
    ):
        places = {"ledger": etcd.url, "store": s3.new_url(), "env": s3.env, "network": network}
        with Cluster(tmp_path, s3.upload(tpch), **places, coordinator=DISTRIBUTE) as cluster:
            yield cluster.start(coordinators=2, workers=4), etcd


@pytest.mark.parametrize(
    "cut",
    [
        worker_from_workers,
        worker_from_coordinators,
        worker_unheard_by_one_coordinator,
        worker_from_the_store,
        coordinator_from_all_workers,
        two_halves,
    ],
)
def test_queries_complete_during_a_partition_and_all_rejoin_after_it(cut, site, new_load):
    cluster, etcd = site
    with new_load(cluster).running() as load:
        cut(cluster, etcd)
        load.advances()
        cluster.network.heal()
        cluster.wait_ready()


def test_a_paused_result_goes_on_for_a_reader_whose_coordinator_cannot_call_the_owner(site):
    cluster, _ = site
    owner, door = cluster.coordinators
    cluster.network.partition([owner], [door])
    sql = "SELECT value, CAST(value AS varchar) FROM generate_series(1, 200000)"
    query = Client([owner.url]).submit(sql, limits={"result_max_unread_size": "1kB"})["id"]
    Client([owner.url]).wait_for(query, lambda status: status["waiting_for"] == "reader")

    assert Client([door.url], patience=90).result(query).table.num_rows == 200_000
