"""Rolling restarts and upgrades under load, by the steps in docs/operations.md.

The build that can be sabotaged counts as another engine version. With no sabotage chosen, it is the new release here.
"""

import contextlib
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest

from harness import Client, Cluster, Node, Oracle, QueryFailed, paths, tpc, wait_until
from harness.cluster import DISTRIBUTE

SLOW = """
    SELECT l_partkey % 7, max(md5(rpad(l_comment, CAST(300 * length(l_comment) AS integer), l_comment)))
    FROM lineitem GROUP BY 1"""
PATIENT = {"coordinator": DISTRIBUTE | {"notice_seconds": 600}}


@contextlib.contextmanager
def load(client: Client, oracle: Oracle) -> Iterator[Callable[[], None]]:
    """Four users run queries without a pause, and every one must be right. Yields a wait for four more answers."""
    stop, results, queries = threading.Event(), [], tpc.queries("tpch")

    def user(name: str) -> None:
        while not stop.is_set():
            results.append((queries[name], client.query(queries[name])))

    def more_answers() -> None:
        goal = len(results) + 4
        wait_until(lambda: len(results) >= goal or any(it.done() for it in users), "more answers")

    with ThreadPoolExecutor(4) as pool:
        users = [pool.submit(user, name) for name in ("q03", "q05", "q12", "q18")]
        try:
            yield more_answers
        finally:
            stop.set()
    for it in users:
        it.result()
    for sql, result in results:
        oracle.check(sql, result)


def retire(*nodes: Node) -> None:
    for node in nodes:
        node.process.signal(signal.SIGTERM)
    assert [node.process.wait(300) for node in nodes] == [0] * len(nodes)


def next_version(new_cluster: Callable[..., Cluster], old: Cluster, tables, **coordinator) -> Cluster:
    options = {"ledger": old.ledger, "store": old.store, "join": old.urls(), "coordinator": DISTRIBUTE | coordinator}
    new = new_cluster(tables, binary=paths.SABOTAGE_BINARY, **options)
    new.add_coordinator(), new.add_worker(), new.add_worker()
    new.join = []
    new.wait_ready()
    return new


def test_every_node_is_replaced_in_turn_and_no_query_fails(new_cluster, tpch, tpch_oracle, history):
    cluster = new_cluster(tpch, **PATIENT).start(coordinators=2, workers=3)
    with load(cluster.client(history=history), tpch_oracle) as more_answers:
        for node in list(cluster.nodes):
            more_answers()
            cluster.add_worker() if node.role == "worker" else cluster.add_coordinator()
            retire(node)
        more_answers()


def test_an_upgrade_loses_no_query_and_never_mixes_versions(new_cluster, tpch, tpch_oracle, history):
    old = new_cluster(tpch, **PATIENT, worker={"cores": 1}).start(coordinators=2, workers=2)
    fleets = [old]
    client = Client(lambda: [url for fleet in fleets for url in fleet.urls()], history=history)
    with load(client, tpch_oracle) as more_answers:
        new = next_version(new_cluster, old, tpch)
        fleets.append(new)
        more_answers()
        slow = old.client(history=history).submit(SLOW)["id"]
        # The load balancer stops sending to the old coordinators.
        fleets.remove(old)
        client.wait_for(slow, lambda status: status["stats"]["tasks_finished"] > 0)
        retire(*old.coordinators)
        retire(*old.workers)
        more_answers()
    tpch_oracle.check(SLOW, client.result(slow))

    version = {node.id: fleet for fleet in (old, new) for node in fleet.nodes}
    owners = set()
    for query in client.request("GET", "/v1/queries?limit=10000").json()["queries"]:
        owners.add(version[query["owner"]])
        workers = {attempt.worker for attempt in client.profile(query["id"]).attempts}
        assert {version[worker] for worker in workers} <= {version[query["owner"]]}
    assert owners == {old, new}


def test_a_query_whose_version_has_gone_fails_and_may_be_run_again(new_cluster, tpch, history):
    old = new_cluster(tpch).start(workers=0)
    stranded = old.client(history=history).submit("SELECT count(*) FROM nation WHERE n_name > 'B'")["id"]
    client = next_version(new_cluster, old, tpch, version_wait_seconds=1).client(history=history)
    old.coordinators[0].kill()
    with pytest.raises(QueryFailed) as failure:
        client.result(stranded)
    assert (failure.value.code, failure.value.retryable) == ("VERSION_GONE", True)
    assert client.query("SELECT count(*) FROM nation WHERE n_name > 'B'").rows == [(23,)]


def test_a_paused_result_goes_on_for_a_reader_at_a_coordinator_of_an_earlier_version(new_cluster, tpch):
    """Going back, the readers come to a release that tells an owner of them only under its own version's number."""
    cluster = new_cluster(tpch).start(1, 1)
    [owner], client = cluster.coordinators, cluster.client()
    sql = "SELECT value, CAST(value AS varchar) FROM generate_series(1, 200000)"
    query = client.submit(sql, id="q", limits={"result_max_unread_size": "1kB"})["id"]
    client.wait_for(query, lambda status: status["waiting_for"] == "reader")

    def call(name: str, body: bytes) -> None:
        request = Request(f"{owner.url}/internal/15/{name}", body, {"holdfast-addressee": owner.id})
        urlopen(request).close()

    def has_ended() -> bool:
        # The query, the length of its log as the reader knows it, and the page.
        call("wait", b"\x01q\x01\x7f")
        return client.status(query)["state"] == "complete"

    call("read", b"\x01q\x00")
    wait_until(has_ended, "the result to go on")
    assert client.result(query).table.num_rows == 200_000
