"""A restart of every coordinator looks like a restore. A cancel still wins until the first request to commit."""

import pytest

from harness import Client, Cluster, wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import REST_COMMIT, UNSETTLED, Backup, held_up

STATEMENTS = {
    "delete": "DELETE FROM t WHERE length(v) > 0",
    "update": "UPDATE t SET v = 'changed'",
    "replace": "CREATE OR REPLACE TABLE t AS SELECT 'changed' AS v",
    "create": "CREATE TABLE u AS SELECT 'new' AS v",
}


def test_a_cancel_wins_while_the_catalog_is_down(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 0).client()
            for name, sql in STATEMENTS.items():
                client.submit(sql, id=name, catalog="lake", schema=scene.schema)
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 0).client()
            assert [client.cancel(name)["state"] for name in ["w", *STATEMENTS]] == ["cancelled"] * 5
            gateway.clear(), cluster.add_worker()
            assert (scene.query(client, "TABLE t"), scene.query(client, "SHOW TABLES")) == ([("first",)], [("t",)])
            wait_until(lambda: not matches(iceberg_rest.warehouse / scene.schema, "**/_pending*"), "no ticket")


def test_a_cancel_wins_though_the_table_has_been_dropped(iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "insert")
    iceberg_rest.pyiceberg().drop_table((scene.schema, "t"))
    with scene.cluster("real") as cluster:
        assert cluster.start(1, 0).client().cancel("w")["state"] == "cancelled"


def test_a_write_is_taken_over_while_the_catalog_is_down(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 0).client()
            client.wait_for(
                "w", lambda it: it["stats"]["takeovers"] or UNSETTLED in cluster.coordinators[0].process.tail()
            )
            assert client.status("w")["stats"]["takeovers"]
            gateway.clear(), cluster.add_worker()
            assert client.wait_ended("w")["state"] == "complete"


@pytest.mark.parametrize("then", ["it waits", "it restarts"])
def test_a_cancel_that_nothing_can_answer_yet_is_kept_and_wins(then, s3, tmp_path):
    with Gateway(s3.endpoint) as bucket:
        scene = Backup(tmp_path, f"warehouse:{s3.new_url()}", "insert", s3_env(bucket.url))
        bucket.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("real") as cluster:
            answer = cluster.start(1, 1).client().request("DELETE", "/v1/queries/w")
            assert answer.status == 503 and "the cancel is recorded" in answer.json()["error"]["message"]
            if then == "it restarts":
                [node.kill() for node in cluster.nodes], cluster.start(1, 1)
            bucket.clear()
            assert cluster.client().wait_ended("w")["state"] == "cancelled"
            assert scene.query(cluster.client(), "TABLE t") == [("first",)]


def test_a_write_that_a_forgotten_history_is_committing_is_not_called_cancelled(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real, held_up(real, 1, gateway, REST_COMMIT) as late:
            with scene.cluster("backup") as restored:
                client = restored.start(1, 0).client()
                client.cancel("w")
                assert client.wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"
            assert late.forward().status == 200


def test_an_empty_ticket_that_a_late_request_has_brought_back_does_not_outweigh_the_catalog(iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "insert")
    [ticket] = matches(iceberg_rest.warehouse / scene.schema, "**/_pending*")
    with scene.cluster("real") as real:
        assert real.start(1, 1).client().wait_ended("w")["state"] == "complete"
    ticket.touch()
    with scene.cluster("backup") as restored:
        assert restored.start(1, 0).client().cancel("w")["state"] == "complete"


@pytest.mark.parametrize("protocol", ["ours", "Trino's"])
def test_a_recorded_cancel_ends_a_write_whose_owner_was_only_frozen(protocol, s3, tmp_path):
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"holdfast=warehouse:{s3.new_url()}"}
        with Cluster(tmp_path, None, env=s3_env(bucket.url), coordinator=settings) as cluster:
            [owner], session = cluster.start(1, 1).coordinators, {"catalog": "holdfast", "schema": "default"}
            cluster.client().query("CREATE TABLE t AS SELECT 'first' AS v", **session)
            cluster.workers[0].kill()
            cluster.client().submit(STATEMENTS["delete"], id="w", **session)
            owner.freeze(), bucket.on(".", lambda _: Answer(503), ALWAYS)
            newcomer = Client([cluster.add_coordinator().url])
            path = "/v1/queries/w" if protocol == "ours" else "/v1/query/w"
            answer = newcomer.request("DELETE", path, headers={"X-Trino-User": "anonymous"})
            assert answer.status == 503 and b"the cancel is recorded" in answer.body
            cluster.coordinators[1].kill(), bucket.clear(), owner.thaw(), cluster.add_worker()
            assert cluster.client().wait_ended("w")["state"] == "cancelled"
            assert cluster.client().query("TABLE t", **session).rows == [("first",)]
