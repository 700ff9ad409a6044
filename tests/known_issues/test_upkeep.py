"""Upkeep that waits for statements which have nothing to do with its table."""

import threading

import pytest

from harness.known_issues import Submission, happens, scene
from harness.workloads.lake import ALWAYS, Lake, lake_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-expiry-awaits-every-submission.md")
def test_an_expiry_does_not_wait_for_a_submission_to_another_catalog(tmp_path, iceberg_rest):
    arrived, released = threading.Event(), threading.Event()

    def hold(request):
        arrived.set()
        released.wait()
        return request.forward()

    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        try:
            with scene():
                lake = Lake(*own, iceberg_rest.pyiceberg())
                lake.direct("CREATE TABLE t AS SELECT 1 AS n", "INSERT INTO t VALUES 2", "CREATE TABLE u (n int)")
                lake.gateway.on(r"^GET .*/tables/u\b", hold, ALWAYS)
                other = Submission(lake.cluster.coordinators[0].url, f"SELECT n FROM lake.{lake.schema}.u")
                assert arrived.wait(60)
                expiry = lake.submit("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')", "direct")
                has_ended = happens(lambda: lake.client.status(expiry)["state"] == "complete", 10)
                went_ahead = has_ended and other.wait(0.5) is None
        finally:
            released.set()
        with scene():
            assert lake.ending(expiry) == "complete"
    assert went_ahead
