"""More requests than a coordinator can hold."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.known_issues import Submission, scene
from tests.faults import test_ledger_overload

own_etcd, relay, cluster = test_ledger_overload.own_etcd, test_ledger_overload.relay, test_ledger_overload.cluster


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/promises-long-flood-gets-503.md")
def test_a_flood_of_more_bodies_than_a_user_may_have_waiting_gets_429(cluster, relay):
    with scene():
        flood = test_ledger_overload.begin_long_flood(cluster, relay)
        sql = f"SELECT 1 -- {'x' * 900_000}"
        with ThreadPoolExecutor(80) as pool:
            statuses = set(pool.map(lambda _: Submission(cluster.urls()[0], sql).wait(), range(80)))
    assert statuses | {flood[-1].wait()} == {429}
