"""Equal reads share one run, or a kept result, and each is still a query of its own."""

import contextlib
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Cluster, Node, QueryFailed, wait_until
from harness.services.store_proxy import StoreProxy

pytestmark = pytest.mark.xdist_group("shared-runs")

SMALL = "SELECT l_returnflag, max(l_comment), count(*) FROM lineitem GROUP BY 1 ORDER BY 1"
# Its pages are in the store.
LARGE = "SELECT l_orderkey, l_linenumber, l_comment FROM lineitem WHERE l_partkey % 50 = 0 ORDER BY 1, 2"
EMPTY = "SELECT l_comment FROM lineitem WHERE l_partkey % 50 = 50"
FAILING = "SELECT max(l_comment), sum(l_orderkey / (l_linenumber - 1)) FROM lineitem"
NO_CACHES = {"cache_memory": 0, "cache_disk": 0}


@pytest.fixture(scope="module")
def proxy(tmp_path_factory, s3) -> Iterator[StoreProxy]:
    with StoreProxy(tmp_path_factory.mktemp("proxy"), s3.endpoint) as proxy:
        yield proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tpch_on_s3, etcd, s3, proxy) -> Iterator[Cluster]:
    places = {"ledger": etcd.new_url(), "store": s3.new_url(), "env": s3.env, "worker_env": proxy.env}
    with Cluster(tmp_path_factory.mktemp("cluster"), tpch_on_s3, **places, worker=NO_CACHES) as cluster:
        yield cluster.start(2, 1)


@pytest.fixture
def at(history):
    return lambda node: Client([node.url], history=history)


def fresh(sql: str) -> str:
    """The same rows, by a plan that no earlier query had."""
    return sql.replace("lineitem", f"(SELECT * FROM lineitem WHERE l_comment <> '{uuid.uuid4()}')")


@contextlib.contextmanager
def scans_held(proxy: StoreProxy) -> Iterator[None]:
    proxy.hold("lineitem")
    try:
        yield
    finally:
        proxy.release()


def reused(client: Client, *ids: str) -> list[bool]:
    return [client.wait_ended(id)["stats"]["reused_result"] for id in ids]


def add_coordinator(cluster: Cluster, **settings) -> Node:
    node = cluster.add_coordinator(**settings)
    cluster.wait_ready()
    return node


@pytest.mark.parametrize("sql", [SMALL, LARGE, EMPTY], ids=["small", "large", "empty"])
def test_equal_reads_share_a_run_and_any_coordinator_serves_each(cluster, proxy, at, tpch_oracle, sql):
    (client, other), text = map(at, cluster.coordinators[:2]), fresh(sql)
    with scans_held(proxy):
        leader, cancelled, *followers = [client.submit(text, page_rows=1000)["id"] for _ in range(5)]
        assert other.cancel(cancelled)["state"] == "cancelled"
    assert reused(other, leader, *followers) == [False, True, True, True]
    later = client.submit(text, page_rows=1000)["id"]
    assert reused(other, later) == [True]
    for id in (leader, *followers, later):
        tpch_oracle.check(sql, other.result(id, acknowledge=True))
    assert other.status(cancelled)["state"] == "cancelled"


def test_a_cancel_or_a_limit_of_the_leader_harms_no_other(cluster, proxy, at, tpch_oracle):
    client, sql = at(cluster.coordinators[0]), fresh(SMALL)
    with scans_held(proxy):
        limited = client.submit(sql, limits={"query_max_scan_physical_bytes": "1kB"})["id"]
        leader, *followers = [client.submit(sql)["id"] for _ in range(3)]
        assert [client.status(id)["state"] for id in followers] == ["queued"] * 2
        client.cancel(leader)
    for id in followers:
        tpch_oracle.check(SMALL, client.result(id))
    assert client.wait_ended(limited)["error"]["code"] == "EXCEEDED_SCAN_LIMIT"


def test_each_follower_meets_an_error_for_itself(cluster, proxy, at):
    client, sql = at(cluster.coordinators[0]), fresh(FAILING)
    with scans_held(proxy):
        ids = [client.submit(sql)["id"] for _ in range(3)]
    assert [client.wait_ended(id)["error"]["code"] for id in ids] == ["DIVISION_BY_ZERO"] * 3


def test_a_follower_does_not_wait_for_the_reader_of_its_leader(cluster, at):
    client, sql = at(cluster.coordinators[0]), fresh("SELECT l_orderkey FROM lineitem")
    leader, follower = [client.submit(sql, limits={"result_max_unread_size": "100kB"})["id"] for _ in range(2)]
    assert client.result(follower).table.num_rows == client.query("SELECT count(*) FROM lineitem").rows[0][0]
    client.cancel(leader)


@pytest.mark.parametrize("notice", [False, True], ids=["killed", "drained"])
def test_followers_outlive_their_coordinator(cluster, proxy, at, tpch_oracle, notice):
    owner, sql = add_coordinator(cluster), fresh(LARGE)
    with scans_held(proxy):
        ids = [at(owner).submit(sql)["id"] for _ in range(3)]
        owner.notice(60) if notice else owner.kill()
        for id in ids:
            at(cluster.coordinators[0]).wait_for(id, lambda status: status["owner"] != owner.id)
    for id in ids:
        tpch_oracle.check(LARGE, at(cluster.coordinators[0]).result(id))
    owner.kill()


def test_a_run_or_a_result_on_another_coordinator_is_found(cluster, proxy, at, tpch_oracle):
    first, second = map(at, cluster.coordinators[:2])

    # A peer that is slow to answer is only a miss.
    def both_are_found() -> bool:
        running, ended = fresh(LARGE), fresh(SMALL)
        first.query(ended)
        with scans_held(proxy):
            first.submit(running)
            ids = {LARGE: second.submit(running)["id"], SMALL: second.submit(ended)["id"]}
        for sql, id in ids.items():
            tpch_oracle.check(sql, first.result(id))
        return all(reused(first, *ids.values()))

    wait_until(both_are_found, "a peer to answer in time")


def test_results_outlive_a_drain_and_an_expired_one_is_a_miss(new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 1)
    client, [old] = cluster.client(), cluster.coordinators
    first = [client.query(sql).id for sql in (SMALL, LARGE)]
    client = Client([add_coordinator(cluster).url])
    old.notice(60)
    wait_until(lambda: not old.alive, "the drain")
    assert reused(client, client.query(LARGE).id) == [True]

    collector = add_coordinator(cluster, stable=True, retention_seconds=1)
    wait_until(lambda: not list((cluster.folder / "store" / "pages").glob("*/*")), "the pages and their copy to go")
    collector.kill()
    with pytest.raises(QueryFailed, match="EXPIRED"):
        client.status(first[1])
    for sql, is_kept in [(SMALL, True), (LARGE, False), (LARGE, True)]:
        tpch_oracle.check(sql, result := client.query(sql))
        assert reused(client, result.id) == [is_kept], sql


def test_an_id_is_accepted_once_though_one_coordinator_has_its_result(cluster, at):
    first, second = map(at, cluster.coordinators[:2])
    first.query("SELECT 1")
    together = threading.Barrier(2)

    def submit(client: Client, id: str, number: int) -> int:
        together.wait()
        return client.request("PUT", f"/v1/queries/{id}", {"sql": f"SELECT {number}", "reuse": number == 1}).status

    with ThreadPoolExecutor(2) as pool:
        for _ in range(40):
            id = uuid.uuid4().hex
            answers = list(pool.map(submit, [first, second], [id, id], [1, 2]))
            assert answers.count(201) <= 1
            if 201 in answers:
                assert first.result(id).rows == second.result(id).rows == [(answers.index(201) + 1,)]


def test_the_id_of_a_running_query_is_not_given_to_a_kept_result(cluster, proxy, at):
    first, second = map(at, cluster.coordinators[:2])
    first.query("SELECT 1")
    with scans_held(proxy):
        id = second.submit(fresh(SMALL))["id"]
        with pytest.raises(QueryFailed, match="ID_CONFLICT"):
            first.submit("SELECT 1", id=id)
    assert len(first.result(id).rows) == 3
