"""What a restored or copied ledger does to writes that it has not seen end."""

import pytest

from harness import known_issues, wait_until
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

    with known_issues.scene(), Gateway(iceberg_rest.url) as gateway, Gateway(iceberg_rest.url) as picky:
        picky.on(REST_COMMIT, refuse_rows, ALWAYS)
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, REST_COMMIT):
                scene.back_up()
                with scene.cluster("backup", picky.url) as copy:
                    copy.add_coordinator(sweep_seconds=3600)
                    assert copy.client().wait_ended("w")["state"] == "failed"
                kept = freeze_at(real, gateway, REST_COMMIT)
            wait_until(lambda: kept, "the next try")
            with scene.restored(0, picky.url):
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
