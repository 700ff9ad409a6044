"""Restores and clones that a cluster cannot see, and what its guards against them cost a cluster that has none."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.known_issues import outcome, scene
from harness.services.gateway import Answer, Gateway
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import Backup, Scene

CREATE, INSERT = "CREATE TABLE w.default.t AS SELECT 1 AS n", "INSERT INTO w.default.t VALUES 2"
READ = "SELECT n FROM w.default.t ORDER BY n"


def on_warehouse(folder: Path) -> Cluster:
    """A cluster whose catalog `w` is the warehouse beside its folder."""
    return Cluster(folder, None, coordinator={"catalog": f"w=warehouse:{folder.parent}/warehouse"})


def restore(backup: Path, folder: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-restored-warehouse-forks.md")
def test_a_new_ledger_confirms_no_write_that_forks_a_restored_warehouse(tmp_path):
    warehouse = tmp_path / "warehouse"
    with scene():
        with on_warehouse(tmp_path / "first") as cluster:
            cluster.start(1, 1).client().query(CREATE)
        shutil.copytree(warehouse, tmp_path / "backup")
        with on_warehouse(tmp_path / "first") as cluster:
            cluster.start(1, 1).client().query(INSERT)
        restore(tmp_path / "backup", warehouse)
        with on_warehouse(tmp_path / "second") as cluster:
            client = cluster.start(1, 1).client()
            is_confirmed = outcome(client, "INSERT INTO w.default.t VALUES 3") == [(1,)]
            rows = outcome(client, READ)
    assert not is_confirmed or rows == [(1,), (2,), (3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/faults-rewind-without-a-witness.md")
def test_a_ledger_that_went_back_with_its_store_denies_no_accepted_query(tmp_path):
    with scene():
        with on_warehouse(tmp_path / "real") as cluster:
            cluster.start(1, 0)
        shutil.copytree(tmp_path / "real", tmp_path / "backup")
        with on_warehouse(tmp_path / "real") as cluster:
            cluster.start(1, 0).client().submit("SELECT value FROM range(10)", id="q")
        restore(tmp_path / "backup", tmp_path / "real")
        with on_warehouse(tmp_path / "real") as cluster:
            try:
                cluster.start(1, 0)
            except RuntimeError as refusal:
                assert "back in time" in str(refusal)
                return
            status = cluster.client().request("GET", "/v1/queries/q").status
    assert status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-forgotten-drop-is-made-again.md")
def test_a_drop_that_a_backup_lacks_is_not_made_again_through_rest(iceberg_rest, tmp_path):
    with scene():
        made = Scene(tmp_path, iceberg_rest.url, "create")
        made.back_up()
        session = {"catalog": "lake", "schema": made.schema}
        with made.cluster("real") as real:
            real.start(1, 1).client().query("DROP TABLE t", id="drop", **session)
            made.query(real.client(), "CREATE TABLE t (n int)")
        made.adopt_copy()
        with made.cluster("backup") as restored:
            client = restored.start(1, 1).client()
            outcome(client, "DROP TABLE t", id="drop", **session)
            tables = made.query(client, "SHOW TABLES")
    assert tables == [("t",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-undone-before-a-restore.md")
def test_a_restored_ledger_does_not_create_a_view_again_that_has_been_dropped(iceberg_rest, tmp_path):
    with scene(), Gateway(iceberg_rest.url) as gateway:
        made = Scene(tmp_path, gateway.url, "create")
        with made.cluster("real") as real:
            client = real.start(1, 1).client()
            offers = []
            gateway.on("^POST .*/views ", lambda it: offers.append(it) or Answer(503), ALWAYS)
            client.submit("CREATE VIEW v AS SELECT 1 AS n", id="view", catalog="lake", schema=made.schema)
            wait_until(lambda: offers, "the first request")
        gateway.clear()
        made.back_up()
        with made.cluster("real") as real:
            assert real.start(1, 1).client().wait_ended("view")["state"] == "complete"
            made.query(real.client(), "DROP VIEW v")
        with made.cluster("backup") as restored:
            client = restored.start(1, 1).client()
            client.wait_ended("view")
            tables = made.query(client, "SHOW TABLES")
    assert tables == [("t",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/writes-clone-gives-another-outcome.md")
def test_a_write_that_a_clone_has_failed_since_its_last_sweep_is_not_made_by_the_original(iceberg_rest, tmp_path):
    with scene():
        made = Backup(tmp_path, iceberg_rest.url, "insert")
        with made.cluster("backup") as clone:
            clone.add_coordinator(sweep_seconds=3600, stall_seconds=1)
            assert clone.client().wait_ended("w")["state"] == "failed"
        with made.cluster("real") as real:
            client = real.start(1, 1).client()
            client.wait_ended("w")
            rows = made.query(client, "TABLE t")
    assert rows == [("first",)]
