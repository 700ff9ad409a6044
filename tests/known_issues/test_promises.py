"""One coordinator is slow or cut off and its sound peers do not make up for it."""

import pytest

from harness import Client
from harness.known_issues import happens, outcome, scene
from harness.services.s3 import s3_env
from harness.services.trap import Trap


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/promises-21-cut-off-owner-keeps-commit.md")
def test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store(new_cluster, tables, s3, services):
    with Trap(s3.endpoint) as trap:
        with scene():
            # No late heartbeat on a busy machine may bring the takeover about.
            settings = {"catalog": f"w=warehouse:{s3.new_url()}", "takeover_after_ms": 50_000}
            cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
            client = Client([cluster.add_coordinator().url])
            cluster.env["coordinator"] = s3_env(trap.url)
            owner = cluster.add_coordinator()
            cluster.add_worker()
            cluster.wait_ready()
            client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
            commit = trap.catch("PUT .*/_catalog/", "before")
            query = Client([owner.url]).submit("INSERT INTO w.default.t VALUES 2")["id"]
            commit.wait()
            trap.down = True

        ended_in_time = happens(lambda: client.status(query)["state"] == "complete", 15)

        with scene():
            owner.kill()
            assert client.wait_ended(query)["state"] == "complete"
            assert outcome(client, "SELECT a FROM w.default.t ORDER BY a") == [(1,), (2,)]
    assert ended_in_time
