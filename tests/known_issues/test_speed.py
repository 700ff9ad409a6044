"""Statements that are right, and slower than they need be."""

import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.known_issues import scene
from harness.services.gateway import Gateway
from harness.workloads.lake import ALWAYS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tables-key-ranges-of-small-files.md")
def test_a_grouping_by_the_order_of_many_small_files_has_as_many_tasks_as_their_scan(new_cluster, tables):
    def tasks(sql: str) -> int:
        return client.status(client.query(sql).id)["stats"]["tasks"]

    with scene():
        (tables / "t").mkdir()
        for number in range(2000):
            pq.write_table(pa.table({"part": [number // 10], "n": [number % 7]}), tables / f"t/{number:04}.parquet")
        client = new_cluster(tables, coordinator={"reuse": "off"}, worker={"cores": 4}).start(workers=2).client()
        assert tasks("SELECT n, sum(part) FROM t GROUP BY n") >= 8
    assert tasks("SELECT part, sum(n) FROM t GROUP BY part") >= 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-changes-commit-one-by-one.md")
def test_changes_of_different_partitions_that_wait_for_a_table_share_a_commit(new_cluster, s3):
    """The first record of the warehouse's log is held up until all eight are committing."""
    records, all_wait = set(), threading.Event()

    def note(request):
        records.add(request.path)
        all_wait.wait(120)
        return request.forward()

    with Gateway(s3.endpoint) as gateway:
        with scene():
            env, catalog = s3.env | {"AWS_ENDPOINT_URL": gateway.url}, f"w=warehouse:{s3.new_url()}"
            client = new_cluster(None, env=env, coordinator={"catalog": catalog}).start(1, 1).client()
            rows = "SELECT p, 0 AS n FROM UNNEST(sequence(0, 7)) u(p)"
            client.query(f"CREATE TABLE w.default.t WITH (partitioning = ARRAY['p']) AS {rows}")
            gateway.on(r"^PUT \S+/_catalog/\d+\.json", note, ALWAYS)
            updates = [client.submit(f"UPDATE w.default.t SET n = 1 WHERE p = {p}")["id"] for p in range(8)]
            wait_until(lambda: all(client.status(it)["committing"] for it in updates), "all to be committing")
            all_wait.set()
            assert {client.wait_ended(it)["state"] for it in updates} == {"complete"}

        assert len(records) < 8
