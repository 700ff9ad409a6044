"""A query whose owner has gone, and for which no other coordinator has room."""

import pytest

from harness import Client, wait_until
from harness.known_issues import happens, scene

ENDLESS = "SELECT max(a.value + b.value) FROM range(10000000) a, range(10000000) b"
SHORT = "SELECT value FROM range(10)"
# No text with it fits a coordinator that has 1 MiB for live queries.
COMMENT = f"/*{' ' * 1_000_000}*/"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-unclaimed-query-is-not-counted.md")
def test_a_running_query_that_nobody_has_claimed_counts_against_the_limit(new_cluster, tables, tmp_path):
    def held_back() -> str | None:
        """Until a heartbeat has told the peer of the running query, others pass."""
        status = client.submit(SHORT)
        if status["waiting_for"] == "admission":
            return status["id"]
        client.wait_ended(status["id"])
        return None

    with scene():
        (tmp_path / "limits.toml").write_text("[default]\nqueries_at_once = 1\n")
        cluster = new_cluster(tables, coordinator={"limits": tmp_path / "limits.toml"}).start(1, 1)
        owner, running = cluster.coordinators[0], cluster.client().submit(ENDLESS + COMMENT)["id"]
        cluster.client().wait_for(running, lambda status: status["state"] == "running")
        client = Client([cluster.add_coordinator(live_query_memory="1MiB").url])
        waiting = wait_until(held_back, "the limit")
        owner.kill()

    has_run = happens(lambda: client.status(waiting)["state"] == "complete", 60)
    assert not (has_run and client.status(running)["state"] == "running")
