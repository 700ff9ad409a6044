"""More work than a fleet can start in time."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import Submission, scene
from tests.faults import test_ledger_overload

own_etcd, relay, cluster = test_ledger_overload.own_etcd, test_ledger_overload.relay, test_ledger_overload.cluster

WORK = "SELECT max(value % {}) FROM generate_series(1, 50000000)"


# Not strict, since a machine that stalls for 15 s turns the burst into a standing queue.
@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/promises-overload-is-refused-late.md")
def test_a_burst_of_sixty_times_the_longest_wait_is_refused_in_part(new_cluster, tables):
    with scene():
        settings = {"longest_wait_seconds": "1,1,1", "reuse": "off"}
        cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 1)
        client = cluster.client()
        cpu_ms = min(client.status(client.query(WORK.format(n)).id)["stats"]["cpu_ms"] for n in (2, 3))
        burst = [Submission(cluster.urls()[0], WORK.format(4 + n)) for n in range(min(60_000 // cpu_ms, 900))]
        statuses = {submission.wait() for submission in burst}
    assert 429 in statuses


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/promises-long-flood-gets-503.md")
def test_a_flood_of_more_bodies_than_a_user_may_have_waiting_gets_429(cluster, relay):
    with scene():
        flood = test_ledger_overload.begin_long_flood(cluster, relay)
        sql = f"SELECT 1 -- {'x' * 900_000}"
        with ThreadPoolExecutor(80) as pool:
            statuses = set(pool.map(lambda _: Submission(cluster.urls()[0], sql).wait(), range(80)))
    assert statuses | {flood[-1].wait()} == {429}
