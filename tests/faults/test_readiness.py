"""A stable coordinator that has lost etcd or the store says so, and passes its clients' requests on to a peer."""

import contextlib
import json
from collections.abc import Iterator
from dataclasses import dataclass

import pytest

from harness import Node, wait_until
from harness.cluster.security import Security
from harness.services.gateway import Answer, Gateway
from harness.services.haproxy import HAProxy
from harness.services.s3 import s3_env
from harness.system.relay import Relay
from harness.system.wire import Connections, answers
from harness.trino.clients import Server
from harness.workloads.lake import ALWAYS

COUNT = "SELECT count(*) FROM w.default.t"


@dataclass
class Door:
    """A stable coordinator with its own ways to etcd and the store."""

    node: Node
    ledger: Relay
    store: Gateway

    def lose(self, service: str) -> None:
        self.ledger.hold() if service == "ledger" else self.store.on(".", lambda _: Answer(503), ALWAYS)

    def regain(self) -> None:
        self.ledger.release()
        self.store.clear()


@pytest.fixture
def new_doors(new_cluster, etcd, s3) -> Iterator:
    with contextlib.ExitStack() as stack:

        def start(count: int, security: Security | None = None) -> list[Door]:
            url, doors = etcd.new_url(), []
            settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
            cluster = new_cluster(None, ledger=url, store=s3.new_url(), env=s3_env(s3.endpoint), coordinator=settings)
            options = security.protect(cluster) if security else {}
            cluster.start(1, 1, **options).client(**options).query("CREATE TABLE w.default.t (n integer)")
            for _ in range(count):
                ledger, store = stack.enter_context(Relay(etcd.members[0].endpoint)), Gateway(s3.endpoint)
                cluster.env["coordinator"] = cluster.env["coordinator"] | s3_env(stack.enter_context(store).url)
                own_url = f"etcd://{ledger.endpoint}/{url.rpartition('/')[2]}"
                doors.append(Door(cluster.add_coordinator(stable=True, ledger=own_url), ledger, store))
            cluster.wait_ready(**options)
            return doors

        yield start


@pytest.mark.parametrize("service", ["ledger", "store"])
def test_one_leaves_the_balancer_and_all_stay(new_doors, tmp_path, service):
    doors = new_doors(3)

    def await_states(*states: str) -> None:
        wait_until(lambda: balancer.states() == list(states), f"the states {states}")

    with HAProxy(tmp_path, [door.node.url for door in doors]) as balancer:
        doors[0].lose(service)
        await_states("NOLB", "UP", "UP")
        assert answers(doors[0].node.url, "/v1/health")
        assert Server(balancer.url).python().cursor().execute(COUNT).fetchall() == [[0]]

        # The spot coordinator is still sound, but no balancer has it.
        for door in doors[1:]:
            door.lose(service)
        await_states("UP", "UP", "UP")

        doors[2].regain()
        await_states("NOLB", "NOLB", "UP")
        for door in doors:
            door.regain()
        await_states("UP", "UP", "UP")


@pytest.mark.parametrize("service", ["ledger", "store"])
def test_its_clients_are_served_by_a_peer_with_their_own_rights(new_doors, tmp_path, service):
    security = Security(tmp_path / "security")
    door, _ = new_doors(2, security)

    def ask(user: str | None, method: str, path: str, body: bytes | None = None):
        connections = Connections(security.tokens.get(user), security.ca_file)
        return connections.request(method, door.node.url, path, body, timeout=60)

    def run(sql: str) -> tuple[str, list]:
        document, rows = ask("root", "POST", "/v1/statement", sql.encode()).json(), []
        while link := document.get("nextUri"):
            assert link.startswith(door.node.url)
            document = ask("root", "GET", link.removeprefix(door.node.url)).json()
            rows += document.get("data", [])
        assert "error" not in document
        return document["id"], rows

    door.lose(service)
    # This one comes before the loss is noticed.
    assert run("INSERT INTO w.default.t VALUES 1")[1] == [[1]]
    refusal = wait_until(lambda: ask(None, "GET", "/v1/ready").json().get("error"), "it not to be ready")
    assert service in refusal["message"]

    assert run("INSERT INTO w.default.t VALUES 2")[1] == [[1]]
    query, rows = run("SELECT n, rpad('', 200000, 'x') FROM w.default.t ORDER BY n")
    assert rows == [[1, "x" * 200_000], [2, "x" * 200_000]]
    statuses = [ask(user, "GET", f"/v1/queries/{query}/pages/0").status for user in ("root", "bob", None)]
    assert statuses == [200, 404, 401]
    assert ask("root", "POST", f"/v1/queries/{query}/ack", json.dumps({"page": 0}).encode()).status == 200


def test_a_coordinator_with_a_notice_is_ready_only_while_it_is_the_last(new_cluster, tpch):
    """Without workers its query keeps it from leaving, and its peer has no room for that."""
    cluster = new_cluster(tpch).start(1, 0)
    [leaving] = cluster.coordinators
    cluster.client().submit(f"SELECT count(*) FROM nation -- {'x' * 3_000_000}")
    leaving.notice(300)
    assert answers(leaving.url, "/v1/ready")
    cluster.add_coordinator(live_query_memory="2MiB")
    wait_until(lambda: not answers(leaving.url, "/v1/ready"), "it not to be ready")
    assert answers(leaving.url, "/v1/health")
