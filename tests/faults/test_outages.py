"""A statement by Trino's protocol waits at a link while etcd, the store or a catalog is down."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

import pytest
import requests
import trino

from harness import Cluster, Node, wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.system.relay import Relay
from harness.workloads.lake import ALWAYS

READ, WRITE = "SELECT count(*) FROM w.default.source", "INSERT INTO w.default.t VALUES 1"
ANN = {"X-Trino-User": "ann"}


class Scene:
    """Two coordinators, whose ledger, store or catalog can be taken away."""

    def __init__(self, cluster: Cluster, ledger: Relay, store: Gateway):
        self.cluster, self.ledger, self.store = cluster, ledger, store
        self.first, self.second = cluster.coordinators
        cluster.client().query("CREATE TABLE w.default.source AS SELECT * FROM (VALUES 1, 2, 3) t(n)")
        cluster.client().query("CREATE TABLE w.default.t (n integer)")

    @contextlib.contextmanager
    def without(self, service: str) -> Iterator[None]:
        if service == "ledger":
            self.ledger.hold()
        else:
            self.store.on("." if service == "store" else "/_catalog", lambda _: Answer(503), ALWAYS)
        yield
        self.ledger.release()
        self.store.clear()

    def written(self) -> int:
        return self.cluster.client().query("SELECT count(*) FROM w.default.t").rows[0][0]


@pytest.fixture
def new_scene(new_cluster, etcd, s3):
    with Relay(etcd.members[0].endpoint) as ledger, Gateway(s3.endpoint) as store:

        def start(**settings) -> Scene:
            url = f"etcd://{ledger.endpoint}/{etcd.new_url().rpartition('/')[2]}"
            settings |= {"catalog": f"w=warehouse:{s3.new_url()}"}
            cluster = new_cluster(None, ledger=url, store=s3.new_url(), env=s3_env(store.url), coordinator=settings)
            return Scene(cluster.start(2, 1), ledger, store)

        yield start


def post(node: Node, sql: str) -> dict:
    """With the patience of Trino's clients."""
    return requests.post(f"{node.url}/v1/statement", sql, headers=ANN, timeout=30).json()


def link_at(node: Node, document: dict) -> str:
    return node.url + document["nextUri"][document["nextUri"].index("/v1/") :]


def ask(node: Node, document: dict) -> dict:
    return requests.get(link_at(node, document), headers=ANN, timeout=120).json()


def outcome(nodes: list[Node], document: dict) -> list | str:
    """The rows or the error's name. Each link is asked of the next coordinator."""
    rows, turns = [], cycle(nodes)
    while "nextUri" in document:
        document = ask(next(turns), document)
        rows += document.get("data", [])
    return document["error"]["errorName"] if "error" in document else rows


def is_waiting(document: dict) -> bool:
    return "/start?" in document["nextUri"] and document["stats"]["state"] == "QUEUED"


@pytest.mark.parametrize("service", ["ledger", "store", "catalog"])
def test_reads_and_writes_wait_out_an_outage(new_scene, service):
    scene = new_scene()
    cursor = trino.dbapi.connect(scene.first.url, user="ann", max_attempts=1).cursor()
    with ThreadPoolExecutor() as pool:
        with scene.without(service):
            stock = pool.submit(lambda: cursor.execute(READ).fetchall())
            read = pool.submit(post, scene.first, READ)
            # Its first link is answered only after as long a wait as the read's POST.
            documents = [ask(scene.second, post(scene.first, WRITE)), read.result()]
            assert all(map(is_waiting, documents))
            wait_until(lambda: cursor.query_id or stock.done(), "the stock client to have a link")
        assert stock.result() == [[3]]
    assert [outcome([scene.second, scene.first], document) for document in documents] == [[[1]], [[3]]]
    assert scene.written() == 1
    assert scene.cluster.client().result(documents[1]["id"]).rows == [(3,)]


def test_statements_of_the_session_wait_out_an_outage(new_scene):
    """`USE` needs the catalog, and each needs the store or the ledger for its line in the audit log."""
    scene = new_scene()
    using, preparing = (trino.dbapi.connect(scene.second.url, user="ann", catalog="w", max_attempts=1) for _ in "12")
    cursors = {"USE default": using.cursor(), f"PREPARE p FROM {READ}": preparing.cursor()}
    with ThreadPoolExecutor() as pool:
        with scene.without("ledger"), scene.without("store"):
            stock = [pool.submit(lambda sql=sql: cursors[sql].execute(sql).fetchall()) for sql in cursors]
            document = post(scene.first, "SET TIME ZONE 'UTC'")
            assert "/repeat/" in document["nextUri"] and document["stats"]["state"] == "QUEUED"
            wait_until(lambda: all(it.query_id for it in cursors.values()) or any(it.done() for it in stock), "links")
        assert [it.result() for it in stock] == [[], []]
    assert using.cursor().execute("SELECT count(*) FROM source").fetchall() == [[3]]
    assert preparing.cursor().execute("EXECUTE p").fetchall() == [[3]]
    assert outcome([scene.second, scene.first], document) == []


def test_a_use_fails_once_it_has_waited_for_the_stall_time(new_scene):
    scene = new_scene(stall_seconds=1)
    with scene.without("catalog"):
        assert outcome([scene.second], post(scene.first, "USE w.other")) in ("CATALOG_UNAVAILABLE", "STORE_UNAVAILABLE")


def test_a_read_fails_once_it_has_waited_for_the_stall_time_and_never_starts(new_scene):
    """The ledger's clock stands still meanwhile."""
    scene = new_scene(stall_seconds=30)
    with scene.without("ledger"):
        assert is_waiting(document := post(scene.first, READ))
        assert outcome([scene.second, scene.first], document) == "LEDGER_UNAVAILABLE"
    assert outcome([scene.first], document) == "LEDGER_UNAVAILABLE"


@pytest.mark.parametrize("ending", ["STORE_UNAVAILABLE", "USER_CANCELED"])
def test_a_write_that_the_store_gets_only_after_it_has_ended_never_starts(new_scene, ending):
    scene, late = new_scene(), []
    scene.store.on("^PUT .*/statements/.*/sql", lambda put: late.append(put) or Answer(503), ALWAYS)
    document = post(scene.first, WRITE)
    assert f"holder={scene.first.id}" in document["nextUri"] and is_waiting(ask(scene.second, document))
    if ending == "USER_CANCELED":
        assert requests.delete(link_at(scene.second, document), headers=ANN).status_code == 204
    else:
        scene.first.kill()
        assert outcome([scene.second], document) == ending
    scene.store.clear()

    assert late[0].forward().status == 200

    assert outcome([scene.second], document) == ending and scene.written() == 0


def test_only_a_users_share_of_statements_waits_in_memory(new_scene):
    """A sixteenth of 16 MiB holds three of these."""
    scene = new_scene(user_ledger_bytes="16MiB")
    scene.store.on("^PUT .*/statements/", lambda _: Answer(503), ALWAYS)
    with ThreadPoolExecutor(8) as pool:
        documents = list(pool.map(lambda _: post(scene.first, WRITE.ljust(300_000)), range(8)))
    assert sum(map(is_waiting, documents)) == 3
    scene.store.clear()
    outcomes = [outcome([scene.second], document) for document in documents]
    assert (outcomes.count([[1]]), outcomes.count("QUERY_QUEUE_FULL"), scene.written()) == (3, 5, 3)
