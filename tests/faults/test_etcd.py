"""etcd is in trouble while queries run. That costs time, and nothing that was confirmed is lost."""

import shutil
import uuid
from collections.abc import Iterator

import pytest

from harness import Client, Cluster, Oracle, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.etcd import Etcd
from harness.system.network import Network
from harness.workloads.load import Load


def light_load(client: Client, oracle: Oracle) -> Load:
    """With so few rows in a page, most of it is writes to the ledger."""
    queries = [tpc.queries("tpch")[name] for name in ("q01", "q03", "q06", "q10", "q12")]
    return Load(client, oracle, queries, page_rows=4)


@pytest.fixture
def own_etcd(tmp_path) -> Iterator[Etcd]:
    with Etcd(tmp_path) as etcd:
        yield etcd


@pytest.fixture
def cluster(new_cluster, tpch, own_etcd) -> Cluster:
    return new_cluster(tpch, ledger=own_etcd.url, coordinator=DISTRIBUTE).start(2, 2)


@pytest.fixture
def load(cluster, history, tpch_oracle) -> Iterator[Load]:
    with light_load(cluster.client(history=history), tpch_oracle).running() as load:
        yield load


def test_each_member_is_killed_or_frozen_in_turn(own_etcd, load):
    for member in own_etcd.members:
        member.kill()
        load.advances()
        own_etcd.restart(member)
        wait_until(member.healthy, "the member to rejoin")
    leader = own_etcd.leader()
    leader.freeze()
    load.advances()
    leader.thaw()


def test_nothing_is_confirmed_without_a_quorum(own_etcd, cluster, load, history):
    client = cluster.client(history=history)
    earlier = client.query("SELECT 1").id
    for member in own_etcd.members[1:]:
        member.kill()

    path = f"/v1/queries/{uuid.uuid4().hex}"
    requests = [("PUT", path, {"sql": "SELECT 2"}), ("GET", path), ("POST", f"/v1/queries/{earlier}/ack", {"page": 0})]
    for request in requests:
        response = client.request(*request)
        assert (response.status, response.json()["error"]["code"]) == (503, "LEDGER_UNAVAILABLE")

    for member in own_etcd.members[1:]:
        own_etcd.restart(member)
    assert client.query("SELECT 2", id=path.rsplit("/")[-1]).rows == [(2,)]


def test_every_member_is_killed_at_once(own_etcd, load):
    for member in own_etcd.members:
        member.freeze()
    for member in own_etcd.members:
        member.kill()
    for member in own_etcd.members:
        own_etcd.restart(member)


def test_members_lose_their_disks_and_are_repaired_one_by_one(own_etcd, load):
    """The repair is the one in docs/restore.md. In the end no member has the disk that it started with."""
    for member in own_etcd.members:
        member.kill()
        load.advances()
        own_etcd.replace(member)


def test_a_member_that_returns_as_an_empty_cluster_is_not_believed(own_etcd, cluster, load, history):
    client = cluster.client(history=history)
    earlier = client.query("SELECT 1").id
    impostor, *others = own_etcd.members
    impostor.kill()
    shutil.rmtree(impostor.data_dir)
    impostor.start(f"{impostor.name}={impostor.peer_url}", "new")
    wait_until(impostor.healthy, "the member to lead its own cluster")
    late = cluster.add_coordinator()
    load.advances()
    assert Client([late.url], history=history).status(earlier)["state"] == "complete"

    for member in others:
        member.freeze()
    assert [client.request("GET", f"/v1/queries/{earlier}", url=url).status for url in cluster.urls()] == [503] * 3
    for member in others:
        member.thaw()


def test_the_leader_is_cut_off_together_with_a_coordinator(tmp_path, tpch, history, tpch_oracle):
    with (
        Network(tmp_path) as net,
        Etcd(tmp_path, network=net) as etcd,
        Cluster(tmp_path / "cluster", tpch, ledger=etcd.url, coordinator=DISTRIBUTE, network=net) as cluster,
    ):
        cluster.start(2, 2)
        with light_load(cluster.client(history=history), tpch_oracle).running() as load:
            leader, (stranded, other) = etcd.leader(), cluster.coordinators
            net.partition([leader, stranded], [*(member for member in etcd.members if member is not leader), other])
            load.advances()
            response = cluster.client().request("PUT", "/v1/queries/stranded", {"sql": "SELECT 1"}, url=stranded.url)
            assert response.status == 503
            net.heal()
            cluster.wait_ready()
