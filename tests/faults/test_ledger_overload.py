"""A backlog, a flood of refusals and waiting clients cost etcd few requests. The tests count them, and time nothing."""

import json
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from harness import Client, wait_until
from harness.known_issues import Submission
from harness.services.etcd import Etcd
from harness.system.relay import Relay
from harness.system.wire import Connections

SQL = "SELECT count(*) FROM nation WHERE n_name > 'B'"
USER = {"X-Trino-User": "anonymous"}


@pytest.fixture
def own_etcd(tmp_path) -> Iterator[Etcd]:
    with Etcd(tmp_path, members=1) as etcd:
        yield etcd


@pytest.fixture
def relay(own_etcd) -> Iterator[Relay]:
    with Relay(own_etcd.members[0].endpoint) as relay:
        relay.sent = bytearray()
        yield relay


@pytest.fixture
def cluster(new_cluster, tpch, relay):
    return new_cluster(tpch, ledger=f"etcd://{relay.endpoint}", coordinator={"takeover_after_ms": 60_000})


def transactions(etcd: Etcd) -> int:
    metrics = Connections().request("GET", etcd.members[0].url, "/metrics").body.decode()
    return int(re.search(r'grpc_server_started_total{grpc_method="Txn".*} (\d+)', metrics)[1])


def test_acceptances_that_wait_for_etcd_share_transactions(cluster, own_etcd, relay):
    client = cluster.start(1, 0).client()
    relay.delay = 0.3
    submissions = [Submission(cluster.urls()[0], f"SELECT {number}") for number in range(300)]
    statuses = [submission.wait() for submission in submissions]
    relay.delay = 0

    live = json.loads(own_etcd.control("get", "--prefix", "/holdfast/live/", "--keys-only", "-w", "json"))["kvs"]
    assert len(live) >= statuses.count(201) > 100
    # How many share one depends on how fast this machine plans them.
    assert len({key["create_revision"] for key in live}) < len(live)
    cluster.add_worker()
    for number, submission in enumerate(submissions):
        if submission.status == 201:
            assert client.result(submission.id).rows == [(number,)]


def test_a_full_etcd_refuses_joined_acceptances_too(cluster, own_etcd, relay):
    """etcd's quota overlooks the puts in a nested transaction."""
    client, member = cluster.start(1, 1).client(), own_etcd.members[0]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member.status()["header"]["member_id"]}
    assert Connections().request("POST", member.url, "/v3/maintenance/alarm", alarm).status == 200
    relay.delay = 0.3
    submissions = [Submission(cluster.urls()[0], "SELECT 1") for _ in range(30)]
    assert {submission.wait() for submission in submissions} == {503}

    relay.delay = 0
    wait_until(lambda: own_etcd.control("alarm", "disarm") is not None, "the alarm to be disarmed")
    assert client.query(SQL).rows == [(23,)]


def test_a_flood_of_refusals_shares_its_requests_to_etcd_and_no_429_is_false(cluster, own_etcd, relay):
    client = Client([cluster.add_coordinator(max_running_adhoc=0, max_queued=1).url])

    def put(query: str):
        return client.request("PUT", f"/v1/queries/{query}", {"sql": SQL})

    accepted = client.submit(SQL)["id"]
    assert 429 in [put(f"filler-{number}").status for number in range(20)]
    relay.delay, before = 0.1, transactions(own_etcd)
    with ThreadPoolExecutor(64) as pool:
        for response in pool.map(put, [f"flood-{number}" for number in range(2000)]):
            assert response.status == 429 and int(response.headers["Retry-After"]) > 0

    assert transactions(own_etcd) - before < 2000
    assert put(accepted).status == 200


def begin_long_flood(cluster, relay) -> list[Submission]:
    """Its last refusal waits for over 12 s: 25 turns of two round trips each."""
    url = cluster.add_coordinator(max_running_adhoc=0, max_queued=1).url
    assert 429 in [Submission(url, SQL).wait() for _ in range(20)]
    relay.delay = 0.25
    return [Submission(url, SQL) for _ in range(600)]


def test_a_flood_gets_429_however_long_a_slow_ledger_takes_over_it(cluster, relay):
    assert {submission.wait() for submission in begin_long_flood(cluster, relay)} == {429}


def test_a_flood_gets_503_once_the_ledger_is_down(cluster, own_etcd, relay):
    flood = begin_long_flood(cluster, relay)
    for member in own_etcd.members:
        member.freeze()
    assert flood[-1].wait(60) == 503


def test_trinos_polls_seldom_read_the_ledger_and_still_learn_of_a_takeover(cluster, relay):
    owner, other = cluster.start(2, 0).coordinators
    connections = Connections()

    def ask(node, method: str, path: str, body: bytes | None = None) -> dict:
        return connections.request(method, node.url, path, body, {"X-Trino-User": "ann"}, timeout=60).json()

    def poll(node, link: str) -> None:
        for _ in range(8):
            assert urlsplit(ask(node, "GET", link)["nextUri"]).path == link

    documents = [ask(owner, "POST", "/v1/statement", SQL.encode()) for _ in range(2)]
    links = [urlsplit(document["nextUri"]).path for document in documents]

    def reads_in_eight_polls() -> list[int]:
        relay.sent.clear()
        with ThreadPoolExecutor() as pool:
            list(pool.map(poll, (owner, other), links))
        return [relay.sent.count(f"/ended/{document['id']}".encode()) for document in documents]

    # An owner that a busy machine has held up does not vouch for its queries, and then the ledger is rightly read.
    wait_until(lambda: max(reads_in_eight_polls()) <= 4, "polls that are answered from memory")

    owner.notice(60)
    cluster.add_worker(join=other.url)
    for link in links:
        assert wait_until(lambda link=link: ask(other, "GET", link).get("data"), "the result") == [[23]]


@pytest.mark.parametrize("has_front_door", [False, True])
def test_a_short_statements_links_are_answered_elsewhere_without_the_ledger(cluster, relay, has_front_door):
    first, second = cluster.start(2, 1).coordinators
    door, connections = cluster.add_coordinator(stable=has_front_door), Connections()

    def ask(node, method: str, link: str, body: bytes | None = None):
        return connections.request(method, node.url, urlsplit(link).path, body, {"X-Trino-User": "ann"}, timeout=60)

    def is_answered_from_memory() -> bool:
        started = ask(door, "POST", "/v1/statement", SQL.encode()).json()
        wait_until(lambda: any(ended(node, started["id"]) for node in cluster.coordinators), "the query to end")
        relay.delay, asked = 2, time.monotonic()
        page = ask(first, "GET", started["nextUri"]).json()
        last = ask(second, "GET", page["nextUri"]).json()
        again = ask(door, "GET", started["nextUri"]).json()
        relay.delay = 0
        assert (page["data"], again["data"], last["stats"]["state"]) == ([[23]], [[23]], "FINISHED")
        return time.monotonic() - asked < 2

    def ended(node, query: str) -> bool:
        return any(query in line and "ended" in line for line in node.process.log.read_text().splitlines())

    # Until the coordinators have met, or if one is held up, the ledger is rightly read.
    wait_until(is_answered_from_memory, "answers that take less than a round trip to the ledger")


def post(node) -> dict:
    """Starts `SQL` by Trino's protocol."""
    return Connections().request("POST", node.url, "/v1/statement", SQL.encode(), USER, timeout=60).json()


def make_known_as_quick(cluster, own_etcd) -> None:
    cluster.client().result(post(cluster.coordinators[0])["id"])
    wait_until(
        lambda: not any("/ended/" in key or "/live/" in key for key in own_etcd.list_keys()), "it to be archived"
    )


@pytest.mark.repeats_work
def test_a_quick_read_by_trinos_protocol_is_written_once_and_before_its_client_hears_of_it(cluster, own_etcd, relay):
    make_known_as_quick(cluster.start(1, 1), own_etcd)
    owner = cluster.coordinators[0]
    # On a busy machine it may not end in time, and then has a log like any other.
    query = wait_until(lambda: f"/live/{(id := post(owner)['id'])}".encode() not in relay.sent and id, "one write")
    owner.kill()
    assert Client([cluster.add_coordinator().url]).result(query).rows == [(23,)]


@pytest.mark.repeats_work
def test_a_quick_read_that_does_not_end_in_time_can_be_taken_over(cluster, own_etcd):
    make_known_as_quick(cluster.start(2, 1), own_etcd)
    owner, other = cluster.coordinators
    cluster.workers[0].freeze()
    query = post(owner)["id"]
    owner.kill()
    cluster.workers[0].thaw()
    assert Client([other.url]).result(query).rows == [(23,)]


@pytest.mark.repeats_work
def test_a_quick_read_whose_write_gets_no_answer_is_accepted_afresh(cluster, own_etcd):
    make_known_as_quick(cluster.start(1, 1), own_etcd)
    [owner], [worker], [member] = cluster.coordinators, cluster.workers, own_etcd.members
    worker.freeze()
    member.freeze()
    with ThreadPoolExecutor() as pool:
        document = pool.submit(post, owner)
        wait_until(lambda: owner.events("query_lost"), "the first try to be abandoned")
        member.thaw()
        worker.thaw()
        assert cluster.client().result(document.result()["id"]).rows == [(23,)]
    wait_until(
        lambda: not any("/live/" in key for key in own_etcd.list_keys()), "the first try to end, if it has landed"
    )


def queries_in_history(cluster, own_etcd) -> set[str]:
    wait_until(lambda: not any("/live/" in key for key in own_etcd.list_keys()), "all queries to be retired")
    listing = wait_until(lambda: cluster.client().request("GET", "/v1/queries").json().get("queries"), "a listing")
    return {query["id"] for query in listing}


@pytest.mark.parametrize("ends_in_time", [True, False])
@pytest.mark.repeats_work
def test_a_quick_read_is_one_query_though_the_answer_to_its_write_is_lost(cluster, own_etcd, relay, ends_in_time):
    make_known_as_quick(cluster.start(1, 1), own_etcd)
    [owner], [worker], earlier = cluster.coordinators, cluster.workers, queries_in_history(cluster, own_etcd)
    if not ends_in_time:
        worker.freeze()
    with ThreadPoolExecutor() as pool:
        relay.delay, document = 5, pool.submit(post, owner)
        wait_until(lambda: refusals(owner) or document.done(), "the first try to be given up")
        relay.delay = 0
        worker.thaw()
        query = document.result()["id"]
    assert cluster.client().result(query).rows == [(23,)]
    assert queries_in_history(cluster, own_etcd) - earlier == {query}


def refusals(node) -> bool:
    return b'outcome="ledger_unavailable"' in Connections().request("GET", node.url, "/metrics").body


@pytest.mark.repeats_work
def test_a_quick_read_is_one_query_though_the_peer_that_got_it_answers_late(cluster, own_etcd, relay):
    make_known_as_quick(cluster.start(1, 1), own_etcd)
    earlier = queries_in_history(cluster, own_etcd)
    door = cluster.add_coordinator(stable=True, ledger=own_etcd.url)
    cluster.wait_ready()
    relay.delay = 4
    query = post(door)["id"]
    relay.delay = 0
    assert cluster.client().result(query).rows == [(23,)]
    assert queries_in_history(cluster, own_etcd) - earlier == {query}
