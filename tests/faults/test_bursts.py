"""Stable coordinators keep a burst's pages off etcd's path, and leave no work undone that a peer would take."""

import contextlib
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.known_issues import Submission
from harness.system.relay import Relay
from harness.system.wire import Connections


@pytest.fixture
def scene(new_cluster, tpch, etcd):
    """A cluster without nodes, and a way to add a coordinator whose requests to etcd pass a relay of its own."""
    url = etcd.new_url()
    cluster = new_cluster(tpch, ledger=url, coordinator={"takeover_after_ms": 60_000})
    with contextlib.ExitStack() as stack:

        def add(**settings):
            relay = stack.enter_context(Relay(etcd.members[0].endpoint))
            relay.sent = bytearray()
            return cluster.add_coordinator(
                ledger=f"etcd://{relay.endpoint}/{url.rpartition('/')[2]}", **settings
            ), relay

        yield cluster, add


@pytest.mark.parametrize("protocol", ["native", "trino"])
def test_no_stable_coordinator_reads_a_tiles_log_from_a_slow_ledger(scene, protocol):
    """Each request goes to the other one, as behind a load balancer. The owners take 0.3 s or more for a tile."""
    cluster, add = scene
    doors, owners = [add(stable=True) for _ in range(2)], [add() for _ in range(2)]
    cluster.start(0, 1)
    for _, relay in owners:
        relay.delay, relay.jitter = 0.15, 0.03

    def ask(turn: int, method: str, path: str, body: object = None) -> dict:
        return Connections().request(method, doors[turn % 2][0].url, path, body, {"X-Trino-User": "bi"}, 60).json()

    def is_spared(number: int) -> bool:
        sql = f"SELECT count(*) + {number} FROM nation"
        if protocol == "native":
            query = ask(number, "PUT", f"/v1/queries/{uuid.uuid4().hex}", {"sql": sql})["id"]
            rows = wait_until(lambda: ask(number + 1, "GET", f"/v1/queries/{query}/pages/0").get("rows"), "the page")
        else:
            document, rows, turn = ask(number, "POST", "/v1/statement", sql.encode()), [], number
            while link := document.get("nextUri"):
                document = ask(turn := turn + 1, "GET", link[link.index("/v1/") :])
                rows += document.get("data", [])
            query = document["id"]
        assert rows == [[25 + number]]
        return not any(f"/log/{query}.0".encode() in relay.sent for _, relay in doors)

    # Where a busy machine holds a node up, or an owner has more than its share, the ledger is rightly read.
    with ThreadPoolExecutor(3) as pool:
        wait_until(lambda: all(list(pool.map(is_spared, range(10)))), "tiles that need no read")


def test_a_stable_coordinator_whose_ledger_is_behind_refuses_nothing_that_any_peer_takes(scene):
    cluster, add = scene
    (door, relay), (full, _), (idle, _) = add(stable=True), add(max_running_adhoc=0, max_queued=1), add(stable=True)
    cluster.start(0, 1)
    assert 429 in [Submission(full.url, "SELECT count(*) FROM nation").wait() for _ in range(20)]
    relay.hold()

    def accepted_read() -> str | None:
        # Each of these waits for the ledger, to be announced.
        writes = [Submission(door.url, "CREATE SCHEMA s") for _ in range(300)]
        # The ledger is behind only from when they have waited a while until they give up, so reads come all along.
        reads = []
        with ThreadPoolExecutor(1) as pool:
            given_up = pool.submit(lambda: [write.wait() for write in writes])
            while not given_up.done():
                reads.append(Submission(door.url, "SELECT 7"))
                time.sleep(0.1)
        return next((read.id for read in reads if read.wait() == 201), None)

    query = wait_until(accepted_read, "a read to be accepted")
    relay.release()
    assert cluster.client().status(query)["owner"] == idle.id and cluster.client().result(query).rows == [(7,)]
