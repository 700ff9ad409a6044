"""Owners that are lost in a row, through no fault of their query."""

import contextlib
import time

import pytest

from harness import QueryFailed, wait_until
from harness.known_issues import scene

BUG = "journal/bugs/faults-last-survivor-fails-a-harmless-query.md"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason=BUG)
def test_the_last_survivor_runs_a_harmless_query(new_cluster, tables, write_table):
    """It passes if a slow machine lets one of the owners last for 3 s."""
    with scene():
        write_table("t", "SELECT range i, md5(range::text) s FROM range(500000)", 20_000)
        settings = {"stall_seconds": 10, "split_bytes": "256KiB", "single_task_bytes": 0}
        cluster = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(5, 1)
        client = cluster.client()
        query = client.submit("TABLE t", limits={"result_max_unread_size": "2MB"})["id"]
        client.wait_for(query, lambda status: status["waiting_for"] == "reader", "its pause")

        def live_owner() -> str | None:
            owner = client.status(query)["owner"]
            return owner if owner in {it.id for it in cluster.coordinators if it.alive} else None

        # The fourth owner first holds the query for 2 s.
        for seconds in (0.5, 0.5, 0.5, 3):
            owner = wait_until(live_owner, "an owner", interval=0.05)
            time.sleep(seconds)
            cluster.node(owner).kill()

    with contextlib.suppress(QueryFailed):
        client.result(query)
    assert client.status(query)["state"] == "complete"
