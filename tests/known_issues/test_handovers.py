"""An owner that alone has lost the store, and is slow to pass its queries on."""

import pytest

from harness import Client, wait_until
from harness.known_issues import happens, scene
from tests.faults.test_handovers import PATIENT

# An owner tries each for 3 s at least, so in turn they take over 30 s on any machine.
WRITES = 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-queue-stays-with-a-cut-off-owner.md")
def test_all_writes_of_an_owner_that_has_lost_the_store_move_together(new_cluster, tables, s3, services, proxy):
    def complete() -> int:
        return sum(client.status(query)["state"] == "complete" for query in queries)

    with scene():
        settings = {"catalog": f"w=warehouse:{s3.new_url()}", **PATIENT}
        cluster = new_cluster(tables, **services, worker_env=s3.env, coordinator=settings)
        client = Client([cluster.add_coordinator().url])
        cluster.env["coordinator"] = proxy.env
        owner = Client([cluster.add_coordinator(max_running_adhoc=1).url])
        worker = cluster.add_worker()
        cluster.wait_ready()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS a")
        worker.kill()
        queries = [owner.submit("INSERT INTO w.default.t VALUES 2")["id"] for _ in range(WRITES)]
        proxy.set(refuse=True)
        cluster.add_worker()
        wait_until(complete, "the peer to finish one write", 120)
    assert happens(lambda: complete() == WRITES, 15)
