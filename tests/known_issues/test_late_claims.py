"""A query that has run, and is claimed after another has taken its place."""

import pytest

from harness import Client, wait_until
from harness.known_issues import happens, scene
from tests.faults.test_orphans import COMMENT, ENDLESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-unclaimed-query-is-not-counted.md")
def test_an_orphan_waits_for_the_query_that_has_its_place(new_cluster, tables, tmp_path):
    with scene():
        (tmp_path / "limits.toml").write_text("[default]\nqueries_at_once = 1\n")
        cluster = new_cluster(tables, coordinator={"limits": tmp_path / "limits.toml"}).start(1, 1)
        (owner,), (worker,) = cluster.coordinators, cluster.workers
        orphan = cluster.client().submit(ENDLESS + COMMENT)["id"]
        wait_until(lambda: worker.metric("running_attempts"), "its tasks")
        # A query whose log does not yet say that it has begun counts as queued, and does wait.
        wait_until(lambda: len(list(cluster.folder.glob(f"ledger/log/{orphan}.*"))) > 1, "a record of its progress")
        owner.kill()
        worker.kill()
        client = Client([cluster.add_coordinator(live_query_memory="1MiB").url])
        cluster.add_worker()
        client.wait_for(client.submit(ENDLESS)["id"], lambda status: status["state"] == "running")
        successor = cluster.add_coordinator()
        cluster.add_worker()
        client.wait_for(orphan, lambda status: status["owner"] == successor.id, "its takeover")

    assert not happens(lambda: successor.events("attempt_launched"), 60)
