"""Costs that grow with a cluster's age, and queues that hold up others."""

import math
import time

import pytest

from harness import wait_until
from harness.known_issues import happens, scene
from harness.services.gateway import Gateway
from harness.services.s3 import s3_env


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/growth-verdicts-fill-etcd.md")
def test_the_verdict_of_a_write_without_rows_leaves_the_ledger(new_cluster, tmp_path):
    def verdicts(query: str) -> list:
        return list(cluster.folder.glob(f"ledger/verdict/{query}.*"))

    with scene():
        settings = {"catalog": f"local=warehouse:{tmp_path}/warehouse", "sweep_seconds": 1}
        cluster = new_cluster(None, coordinator=settings).start(1, 1)
        cluster.client().query("CREATE TABLE local.default.t (n integer)")
        cluster.client().query("COMMENT ON TABLE local.default.t IS 'a remark'", id="comment")
        cluster.client().query("INSERT INTO local.default.t VALUES 1", id="insert")
        wait_until(lambda: not list(cluster.folder.glob("ledger/live/*")), "the writes to be retired")
        wait_until(lambda: not verdicts("insert"), "the INSERT to be collected")
        happens(lambda: verdicts("comment"), 60)
    assert happens(lambda: not verdicts("comment"), 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/growth-new-collector-visits-every-write.md")
def test_a_new_collector_does_not_visit_every_write_at_once(new_cluster, s3):
    def visits() -> int:
        return sum("list-type" in it.path and "data" in it.path.replace("metadata", "") for it in list(bucket.seen))

    writes, replacements = 10, 8
    with scene(), Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}", "sweep_seconds": 1}
        cluster = new_cluster(None, env=s3_env(bucket.url), worker_env=s3.env, coordinator=settings).start(1, 1)
        cluster.client().query("CREATE TABLE local.default.t (n integer)")
        for _ in range(writes):
            cluster.client().query("INSERT INTO local.default.t VALUES 1")
        ended = time.monotonic()
        time.sleep(20)
        first_age, before = time.monotonic() - ended, visits()
        for _ in range(replacements):
            old, _, seen = cluster.coordinators[0], cluster.add_coordinator(), visits()
            old.process.stop()
            happens(lambda seen=seen: visits() >= seen + writes, 20)
        # A write is due again once it is half as old again.
        due = 1 + math.log((time.monotonic() - ended) / first_age, 1.5)
    assert visits() - before <= (writes + 1) * min(due, replacements / 2)
