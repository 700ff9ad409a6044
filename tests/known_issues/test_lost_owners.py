"""Owners that are lost in a row."""

import pytest

from harness import paths, tpc, wait_until
from harness.known_issues import Submission, happens, scene

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 9"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/security-query-kills-its-owners-late.md")
def test_a_query_that_has_its_owners_killed_leaves_one_of_five(new_cluster, tables):
    """In this build a coordinator ends without a word when it runs a query of that name."""
    with scene():
        settings = {"takeover_after_ms": 60_000}
        cluster = new_cluster(tables, coordinator=settings, binary=paths.SABOTAGE_BINARY).start(5, 1)
        Submission(cluster.urls()[0], ENDLESS, id="kill-running-owner").wait()
        wait_until(lambda: len(cluster.coordinators) <= 1, "four coordinators to have died")

    assert not happens(lambda: not cluster.coordinators, 120)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/faults-takeover-bills-twice.md")
def test_a_bill_has_no_more_cpu_time_than_the_workers_have_used(new_cluster):
    """It is a race, since an owner must log its figures after it has heard from the attempts that it adopted."""
    with scene():
        cluster = new_cluster(tpc.tables("tpch", 0.1)).start(3, 1)
        client, [worker] = cluster.client(), cluster.workers
        query = client.submit("SELECT max(a.l_partkey + b.l_suppkey) FROM lineitem a, lineitem b")["id"]

        def work(seconds: float) -> dict:
            until = worker.cpu_seconds() + seconds
            wait_until(lambda: worker.cpu_seconds() > until, "the worker to work")
            return client.status(query)

        for seconds in 5, 3:
            owner = work(seconds)["owner"]
            cluster.node(owner).kill()
            client.wait_for(query, lambda status, owner=owner: status["owner"] != owner, "a takeover")
        billed = work(3)["bill"]["core_seconds"]

    assert billed <= worker.cpu_seconds()
