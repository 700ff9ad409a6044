"""Overload queues up to a bound and is then refused. It costs other users and the other class nothing."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Cluster, wait_until
from harness.cluster.security import Security
from harness.known_issues import Submission

MAX_RUNNING, MAX_QUEUED, SENDERS = 2, 20, 8
COUNT = "SELECT count(*) FROM orders WHERE o_totalprice > 1000"
ENDLESS = "SELECT max(value % 7) FROM generate_series(1, 1000000000000)"
WORK = "SELECT max(value % {}) FROM generate_series(1, 50000000)"


def new_path() -> str:
    return f"/v1/queries/{uuid.uuid4().hex}"


@pytest.fixture
def security(tmp_path) -> Security:
    return Security(tmp_path / "security")


@pytest.fixture
def cluster(new_cluster, tpch, security) -> Cluster:
    """With no workers yet, so that nothing leaves the queues."""
    options = security.cluster_options(max_running_adhoc=MAX_RUNNING, max_queued=MAX_QUEUED)
    return new_cluster(tpch, **options).start(2, 0, **security.client_options())


def flood(client: Client, urls: list[str]) -> list[str]:
    """Sends each coordinator ten times what it has room for, and returns the ids that were accepted."""

    def send(url: str) -> tuple[str, int]:
        query = uuid.uuid4().hex
        return query, client.request("PUT", f"/v1/queries/{query}", {"sql": COUNT}, url=url).status

    with ThreadPoolExecutor(SENDERS) as pool:
        answers = dict(pool.map(send, urls * 10 * MAX_QUEUED))
    assert set(answers.values()) == {201, 429}
    return [query for query, status in answers.items() if status == 201]


def test_a_flood_is_refused_beyond_the_bound_and_all_that_was_accepted_completes(
    cluster, security, history, tpch_oracle
):
    ann, bob = (cluster.client(history=history, **security.client_options(user)) for user in ("ann", "bob"))
    accepted = flood(ann, cluster.urls())
    # Those that were being planned when the queue filled are let in too.
    assert 2 * (MAX_RUNNING + MAX_QUEUED) <= len(accepted) <= 2 * (MAX_RUNNING + MAX_QUEUED + SENDERS)

    tiles = [ann.request("PUT", new_path(), {"sql": COUNT, "class": "dashboard"}, url=url) for url in cluster.urls()]
    assert [tile.status for tile in tiles] == [201, 201]

    cluster.add_worker()
    for query in [*accepted, *(tile.json()["id"] for tile in tiles)]:
        tpch_oracle.check(COUNT, ann.result(query))
    tpch_oracle.check(COUNT, bob.query(COUNT))


def test_a_user_with_nothing_queued_passes_a_full_queue(cluster, security, history, tpch_oracle):
    ann, bob = (cluster.client(history=history, **security.client_options(user)) for user in ("ann", "bob"))
    url, anns = cluster.urls()[0], []
    while (response := ann.request("PUT", new_path(), {"sql": ENDLESS}, url=url)).status == 201:
        anns.append(response.json()["id"])
    assert (response.status, len(anns)) == (429, MAX_RUNNING + MAX_QUEUED)
    bobs = bob.request("PUT", new_path(), {"sql": COUNT}, url=url)
    assert bobs.status == 201

    ann.cancel(anns[0])
    cluster.add_worker()

    # Had one of hers taken the place, his would never run.
    tpch_oracle.check(COUNT, bob.result(bobs.json()["id"]))


def test_a_burst_of_sixty_times_the_longest_wait_is_refused_in_part(new_cluster, tables):
    settings = {"longest_wait_seconds": "1,1,1", "reuse": "off"}
    cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 1)
    client = cluster.client()
    cpu_ms = min(client.status(client.query(WORK.format(n)).id)["stats"]["cpu_ms"] for n in (2, 3))
    burst = [Submission(cluster.urls()[0], WORK.format(4 + n)) for n in range(min(60_000 // cpu_ms, 900))]
    assert {submission.wait() for submission in burst} == {201, 429}


def test_an_idle_fleet_refuses_no_burst_of_queries_whose_results_are_kept(new_cluster, tables):
    """Were they run, they would take sixty times the longest wait."""
    settings = {"longest_wait_seconds": "1,1,1", "long_after_ms": 600_000, "reuse": "account"}
    cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 1)
    client = cluster.client()

    def stats() -> dict:
        return client.status(client.query(WORK.format(2)).id)["stats"]

    cpu_ms = stats()["cpu_ms"]
    wait_until(lambda: stats()["reused_result"], "the result to be kept")
    burst = [Submission(cluster.urls()[0], WORK.format(2)) for _ in range(min(60_000 // cpu_ms, 200))]
    assert {submission.wait() for submission in burst} == {201}
