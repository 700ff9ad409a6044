"""Owners that are lost in a row, through no fault of their query."""

import time

from harness import wait_until


def test_the_last_survivor_runs_a_harmless_query(new_cluster, tables, write_table):
    """On a slow machine an owner may last, and clear the query. The simulator's scenario forces the order."""
    write_table("t", "SELECT range i, md5(range::text) s FROM range(500000)", 20_000)
    settings = {"split_bytes": "256KiB", "single_task_bytes": 0}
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

    assert len(client.result(query).rows) == 500_000
