"""What a restored, copied or new ledger does to writes that it has not seen end, and to clients."""

import contextlib
import shutil

import pytest

import holdfast
from harness import Client, Cluster, known_issues, wait_until
from harness.services.gateway import Answer, Gateway
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import REST_COMMIT, Backup, Scene, freeze_at, held_up


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/writes-restored-while-its-catalog-is-down.md"
)
def test_a_write_whose_rows_are_there_is_not_cancelled_while_its_catalog_is_down(tmp_path):
    with known_issues.scene():
        scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
        with scene.cluster("backup", f"warehouse:{tmp_path}/not_mounted") as cluster:
            client = cluster.start(1, 0).client()
            client.cancel("w")
            state = client.status("w")["state"]
        assert scene.run("TABLE t") == scene.rows

    assert state != "cancelled"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-copy-of-a-committing-write.md")
def test_a_copy_of_a_prepared_write_keeps_the_files_that_the_original_is_committing(iceberg_rest, tmp_path):
    def refuse_rows(request):
        return request.forward() if b'"fence"' in request.body else Answer.of_catalog(403, "ForbiddenException")

    with known_issues.scene(), Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, REST_COMMIT):
                scene.back_up()
                gateway.on(REST_COMMIT, refuse_rows, ALWAYS)
                with scene.cluster("backup") as copy:
                    copy.add_coordinator(sweep_seconds=3600)
                    assert copy.client().wait_ended("w")["state"] == "failed"
                gateway.clear()
                kept = freeze_at(real, gateway, REST_COMMIT)
            wait_until(lambda: kept, "the next try")
            with scene.restored(0):
                pass
            assert kept[0].forward().status == 200
            real.coordinators[0].thaw()
            real.client().wait_ended("w")
            outcome = known_issues.outcome(real.client(), "TABLE t", catalog="lake", schema=scene.schema)

    assert isinstance(outcome, list)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-new-ledger-without-the-mount.md")
def test_the_first_coordinator_of_a_ledger_confirms_no_write_to_a_warehouse_that_is_not_mounted(tmp_path):
    with known_issues.scene():
        scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
        (tmp_path / "warehouse").rename(tmp_path / "disk"), (tmp_path / "warehouse").mkdir()
        with scene.cluster("new") as cluster:
            client = cluster.start(1, 0).client()
            answer = client.request("PUT", "/v1/queries/q", {"sql": "CREATE SCHEMA lake.other"}).json()
            state = "refused" if answer.get("error") else client.wait_ended("q")["state"]

    assert state != "complete"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-two-histories-and-two-ledgers.md")
def test_a_ledger_that_has_seen_one_history_of_a_warehouse_does_not_miss_the_write_of_another(tmp_path):
    """The records that come back reach a checkpoint, to which a coordinator leaps."""
    with known_issues.scene():
        scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse/_catalog"
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            for n in range(62):
                scene.query(client, f"CREATE SCHEMA s{n}")
        found = {path: path.read_bytes() for path in sorted(records.iterdir())[3:]}
        [path.unlink() for path in found]
        scene.run("INSERT INTO t VALUES 'later'")
        assert ("later",) in scene.run("TABLE t")
        [path.write_bytes(content) for path, content in found.items() if not path.exists()]
        with scene.cluster("real") as cluster:
            outcome = known_issues.outcome(cluster.start(1, 1).client(), "TABLE t", catalog="lake", schema=scene.schema)

    assert outcome == "CORRUPT_FILE" or ("later",) in outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-python-fails-over-to-a-copy.md")
def test_the_python_client_does_not_fail_over_to_a_copy_that_was_made_since_it_last_asked(tmp_path):
    def cluster(name: str) -> Cluster:
        return Cluster(tmp_path / name, None, coordinator={"catalog": f"lake=warehouse:{tmp_path}/{name}_warehouse"})

    with known_issues.scene():
        with cluster("real") as real:
            given, learnt = real.start(2, 1).coordinators
            wait_until(lambda: learnt.id in Client([given.url]).request("GET", "/v1/coordinators").body.decode())
            connection = holdfast.connect(given.url, retry_seconds=1)
            connection.sql("SELECT 1").to_arrow()
        shutil.copytree(tmp_path / "real", tmp_path / "copy")
        with cluster("real") as real, cluster("copy") as copy:
            copy.add_coordinator(port=int(learnt.url.rpartition(":")[2]))
            copy.add_worker()
            real.start(1, 0)
            with contextlib.suppress(holdfast.OperationalError):
                connection.sql("CREATE SCHEMA lake.astray").to_arrow()
            schemas = copy.client().query("SHOW SCHEMAS FROM lake").rows

    assert ("astray",) not in schemas
