"""Commits that stay too long with an owner that cannot make them."""

import threading

import pytest

from harness import Client
from harness.known_issues import scene
from harness.workloads.lake import ALWAYS, Lake, lake_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/promises-hanging-commit-is-passed-on-late.md"
)
def test_a_commit_is_passed_on_while_its_owners_first_look_hangs(tmp_path, iceberg_rest):
    url, looks, is_over = f"{iceberg_rest.url}?id=lake", [], threading.Event()
    with scene(), lake_cluster(tmp_path / "cluster", url, takeover_after_ms=600_000) as (cluster, gateway):
        lake, owner = Lake(cluster, gateway, iceberg_rest.pyiceberg()), Client([cluster.coordinators[0].url])
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        cluster.add_coordinator(catalog=[f"lake={url}", f"direct={url}"])
        cluster.workers[0].kill()
        query = owner.submit("INSERT INTO t VALUES 2", catalog="lake", schema=lake.schema)["id"]
        gateway.on("^GET .*/tables/t ", lambda it: (looks.append(it), is_over.wait(120))[0], ALWAYS)
        cluster.add_worker()
        # The second look follows when the first has timed out.
        status = owner.wait_for(query, lambda it: it["stats"]["takeovers"] or len(looks) > 1)
        is_over.set()
    assert status["stats"]["takeovers"]
