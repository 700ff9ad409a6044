"""A write that was made and undone since a backup is not made again, though its REST catalog keeps no trace of it."""

import json
import shutil
import uuid

import pytest

from harness import wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from tests.faults.test_restored_writes import REST_COMMIT, WRITES, Backup, Scene
from tests.test_shared_files import create


@pytest.mark.parametrize("delay", [0, 3600])
def test_a_table_that_has_been_purged_is_not_created_again(iceberg_rest, tmp_path, delay):
    """While its files wait, its manifest list is still a lease on them."""
    scene = Scene(tmp_path, iceberg_rest.url, "create")
    scene.env["HOLDFAST_DELETION_DELAY_SECONDS"] = str(delay)
    scene.run("DROP TABLE t")
    with scene.restored(workers=1, may_defer=delay > 0) as client:
        assert client.wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"
        assert scene.query(client, "SHOW TABLES") == []


@pytest.mark.parametrize("at_backup", ["running", "prepared"])
@pytest.mark.parametrize("since", ["undone", "nothing"])
def test_nor_is_an_insert_that_format_version_1_has_forgotten(since, at_backup, iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            client, offers = real.start(1, 1).client(), []
            client.wait_ended("w")
            scene.query(client, "CREATE TABLE old WITH (format_version = 1) AS SELECT 'first' AS v")
            if at_backup == "running":
                real.workers[0].kill()
            gateway.on("^POST .*/tables/old", lambda it: offers.append(it) or real.coordinators[0].kill(), ALWAYS)
            client.submit(WRITES["insert"].replace(" t ", " old "), id="v1", catalog="lake", schema=scene.schema)
            wait_until(lambda: at_backup == "running" or offers, "the commit")
        gateway.clear()
        scene.back_up()
        table = iceberg_rest.pyiceberg().load_table((scene.schema, "old"))
        if since == "undone":
            first = table.current_snapshot().snapshot_id
            with scene.cluster("real") as real:
                assert real.start(1, 1).client().wait_ended("v1")["state"] == "complete"
            made = table.refresh().current_snapshot().snapshot_id
            table.manage_snapshots().rollback_to_snapshot(first).commit()
            table.transaction().remove_properties("holdfast.latest-writes").commit_transaction()
            table.maintenance.expire_snapshots().by_ids([made]).commit()
        with scene.cluster("backup") as restored:
            client = restored.start(1, 1).client()
            error = client.wait_ended("v1")["error"]
            found = (error and error["code"], len(scene.query(client, "TABLE old")))
    assert found == (("COMMIT_UNKNOWN", 1) if since == "undone" else (None, 4))


def test_no_ticket_stays_of_a_write_that_is_made_cancelled_or_submitted_twice(iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "create")
    folder = iceberg_rest.warehouse / scene.schema
    assert len(matches(folder, "**/_pending*")) == 1
    with scene.cluster("real") as real:
        client, session = real.start(1, 0).client(), {"catalog": "lake", "schema": scene.schema}
        client.submit(WRITES["create"], id="cancelled", **session)
        client.cancel("cancelled")
        client.submit(WRITES["create"], id="twice", **session)
    with scene.cluster("real") as real:
        client = real.start(1, 0).client()
        client.submit(WRITES["create"], id="twice", **session)
        client.wait_for("twice", lambda status: status["stats"]["takeovers"])
        assert client.cancel("twice")["state"] == "cancelled"
        real.add_worker()
        assert client.wait_ended("w")["state"] == "complete"
        wait_until(lambda: not matches(folder, "**/_pending*"), "the tickets to go")


def test_a_commit_that_has_begun_goes_on_though_a_clone_has_removed_the_ticket(iceberg_rest, tmp_path):
    def remove_ticket_and_fail(request: Request) -> Answer:
        [ticket] = matches(iceberg_rest.warehouse / scene.schema, "**/_pending*")
        ticket.unlink(), request.forward()
        return Answer(503)

    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "create")
        gateway.on(REST_COMMIT, remove_ticket_and_fail)
        with scene.cluster("real") as real:
            assert real.start(1, 1).client().wait_ended("w")["state"] == "complete"


def test_a_create_that_fails_leaves_its_schema_its_empty_folder(iceberg_rest, tmp_path):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        (folder := iceberg_rest.warehouse / lake.schema).mkdir(exist_ok=True)
        assert lake.run("CREATE TABLE t AS SELECT 1 / value AS n FROM range(1)") == "DIVISION_BY_ZERO"
        wait_until(lambda: not matches(folder, "*"), "the write to be collected")
    assert folder.exists()


def test_a_create_whose_ticket_was_denied_is_taken_over_after_a_restart(new_cluster, s3, iceberg_rest):
    def put_in_bucket(request: Request) -> Answer:
        request.body = json.dumps(json.loads(request.body) | {"location": s3.new_url()}).encode()
        request.headers = {name: value for name, value in request.headers.items() if name.lower() != "content-length"}
        return request.forward()

    iceberg_rest.pyiceberg().create_namespace(schema := f"s{uuid.uuid4().hex}")
    with Gateway(s3.endpoint) as bucket, Gateway(iceberg_rest.url) as catalog:
        catalog.on('^POST .*"stage-create": ?true', put_in_bucket, ALWAYS)
        denied, settings = [], {"catalog": f"lake={catalog.url}"}
        cluster = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 0)
        bucket.on("^PUT ", lambda it: denied.append(it) or Answer(403, b"<Code>AccessDenied</Code>"), ALWAYS)
        cluster.client().submit(f"CREATE TABLE lake.{schema}.t AS SELECT 1 AS n", id="w")
        cluster.coordinators[0].kill(), bucket.clear()
        status = cluster.start(1, 0).client().wait_for("w", lambda it: it["stats"]["takeovers"] or it["error"])
    assert denied and status["error"] is None


def test_a_create_runs_on_though_its_disk_is_mounted_only_after_the_restart(iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "create")
    # A second write is planned when the schema's folder, which stands for the mount, is there.
    with scene.cluster("real") as real:
        real.start(1, 0).client().submit("CREATE TABLE u AS SELECT 1 AS n", id="u", catalog="lake", schema=scene.schema)
    (disk := iceberg_rest.warehouse / scene.schema).rename(tmp_path / "away"), disk.mkdir()
    with scene.cluster("real") as real:
        client = real.start(1, 0).client()
        client.wait_for("u", lambda status: status["stats"]["takeovers"] or status["error"])
        shutil.rmtree(disk), (tmp_path / "away").rename(disk)
        real.add_worker()
        assert client.wait_ended("u")["error"] is None


def test_a_ticket_does_not_make_the_folder_of_a_disk_that_is_missing(iceberg_rest, tmp_path):
    with lake_cluster(tmp_path / "cluster", iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        create(lake, "t", properties={"write.data.path": f"file://{tmp_path}/disk/t", "format-version": "1"})
        seen = []
        lake.gateway.on(REST_COMMIT, lambda it: seen.append((tmp_path / "disk").exists()) or it.forward())
        assert lake.run("COMMENT ON TABLE t IS 'new'") == "complete"
    assert seen == [False]
