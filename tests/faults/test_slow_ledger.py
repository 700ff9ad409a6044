"""etcd answers, but late. Lost owners are still replaced, healthy ones are not, and a refusal still means no."""

from collections.abc import Iterator

import pytest

from harness import Client, wait_until
from harness.known_issues import Submission
from harness.system.process import free_port
from harness.system.relay import Relay

SQL = "SELECT count(*) FROM nation WHERE n_name > 'B'"


@pytest.fixture
def relay(etcd) -> Iterator[Relay]:
    with Relay(etcd.members[0].endpoint) as relay:
        yield relay


def through(relay: Relay, ledger: str) -> str:
    return f"etcd://{relay.endpoint}/{ledger.rpartition('/')[2]}"


@pytest.mark.parametrize("seconds_a_call", [0.7, 2])
def test_only_the_owner_that_vanished_loses_its_query(new_cluster, tpch, etcd, relay, seconds_a_call):
    cluster = new_cluster(tpch, ledger=through(relay, etcd.new_url())).start(3, 0)
    lost, *healthy = cluster.coordinators
    orphan, *kept = (Client([node.url]).submit(SQL)["id"] for node in (lost, *healthy))
    relay.delay = seconds_a_call
    lost.vanish()

    client = cluster.client(patience=60)
    client.wait_for(orphan, lambda status: status["owner"] != lost.id, "a takeover")
    relay.delay = 0
    cluster.add_worker()
    assert [client.result(query).rows for query in (orphan, *kept)] == [[(23,)]] * 3
    assert [client.status(query)["stats"]["takeovers"] for query in (orphan, *kept)] == [1, 0, 0]


def test_no_429_is_given_while_a_peer_may_still_accept_the_query(new_cluster, tpch, etcd, relay):
    # No ad hoc query ever starts at the door, so its queue stays full.
    cluster = new_cluster(tpch, ledger=etcd.new_url(), coordinator={"takeover_after_ms": 60_000})
    door = Client([cluster.add_coordinator(stable=True, max_running_adhoc=0, max_queued=1).url])
    cluster.start(0, 1)

    def put(query: str) -> int:
        return door.request("PUT", f"/v1/queries/{query}", {"sql": SQL}).status

    assert 429 in [put(f"filler-{number}") for number in range(20)]
    peer = cluster.add_coordinator(ledger=through(relay, cluster.ledger))
    cluster.wait_ready()
    relay.hold()
    assert [put("q"), put("q"), put("another")] == [503, 503, 429]

    relay.release()
    wait_until(lambda: put("q") in (200, 201), "a definite answer")
    assert door.result("q").rows == [(23,)] and door.status("q")["owner"] == peer.id
    assert door.request("GET", "/v1/queries/another").status == 404


def test_no_429_is_given_after_another_coordinator_has_said_503(new_cluster, tpch, etcd, relay):
    cluster = new_cluster(tpch, ledger=etcd.new_url(), coordinator={"takeover_after_ms": 60_000})
    full = cluster.add_coordinator(max_running_adhoc=0, max_queued=1)
    slow = cluster.add_coordinator(ledger=through(relay, cluster.ledger))
    cluster.wait_ready()

    def put(node, query: str) -> int:
        return Client([node.url]).request("PUT", f"/v1/queries/{query}", {"sql": SQL}).status

    # In this order, so that the peer cannot take over the query that fills the queue.
    relay.hold()
    assert 429 in [put(full, f"filler-{number}") for number in range(20)]
    assert [put(slow, "q"), put(full, "q"), put(full, "another")] == [503, 503, 429]


def test_no_429_follows_the_503_of_a_coordinator_that_cannot_tell_its_peer(new_cluster, tpch, etcd, relay):
    cluster = new_cluster(tpch, ledger=etcd.new_url(), coordinator={"takeover_after_ms": 60_000})
    # Nobody listens at the address that its peers know.
    port = free_port()
    cluster.add_coordinator(max_running_adhoc=0, max_queued=1, advertise="http://127.0.0.1:9", port=port)
    url = f"http://127.0.0.1:{port}"
    slow = cluster.add_coordinator(ledger=through(relay, cluster.ledger))
    wait_until(lambda: Submission(url, SQL).wait() == 429, "its queue to fill")
    wait_until(lambda: Submission(slow.url, SQL).wait() == 201, "the other to accept")
    relay.hold()
    assert Submission(slow.url, SQL, id="q").wait() == 503

    assert Submission(url, SQL, id="q").wait() == 503
    wait_until(lambda: Submission(url, SQL).wait() == 429, "another query to be refused")
    slow.freeze()
    assert Submission(url, SQL, id="q").wait() == 503
    slow.kill()
    wait_until(lambda: Submission(url, SQL).wait() == 429, "a refusal, since the peer has exited", timeout=30)
