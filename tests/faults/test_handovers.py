"""An owner that alone has lost the store or a catalog hands its queries to a sound peer."""

import pytest

from harness import Client, wait_until
from harness.services.s3 import s3_env
from harness.services.trap import Trap

# No late heartbeat on a busy machine may bring the takeover about.
PATIENT = {"takeover_after_ms": 50_000}


@pytest.mark.parametrize("sent", [True, False])
def test_a_sound_peer_finishes_the_commit_of_an_owner_that_has_lost_the_store(new_cluster, tables, s3, services, sent):
    with Trap(s3.endpoint) as trap:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}", **PATIENT}
        cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
        client = Client([cluster.add_coordinator().url])
        cluster.env["coordinator"] = s3_env(trap.url)
        owner = cluster.add_coordinator()
        worker = cluster.add_worker()
        cluster.wait_ready()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        if sent:
            commit = trap.catch("PUT .*/_catalog/", "before")
        else:
            worker.kill()
        query = Client([owner.url]).submit("INSERT INTO w.default.t VALUES 2")["id"]
        if sent:
            commit.wait()
        trap.down = True
        if not sent:
            cluster.add_worker()

        wait_until(lambda: client.status(query)["state"] == "complete", "the write is complete", 15 if sent else 60)

        assert client.status(query)["stats"]["takeovers"] == 1
        assert client.query("SELECT a FROM w.default.t ORDER BY a").rows == [(1,), (2,)]
