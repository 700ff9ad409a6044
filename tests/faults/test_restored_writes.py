"""A ledger and its catalogs may have two histories, if one of them was restored or copied while a write ran."""

import contextlib
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.services.s3 import s3_env

ROWS = "SELECT CAST(uuid() AS varchar) AS v FROM UNNEST(sequence(1, 3))"
WRITES = {"insert": f"INSERT INTO t {ROWS}", "create": f"CREATE TABLE t AS {ROWS}"}


class Scene:
    """The write `w` is accepted, a backup is made, and the write is then completed."""

    def __init__(self, folder: Path, url: str, kind: str):
        self.folder, self.url, self.schema = folder, url, f"s{uuid.uuid4().hex[:12]}"
        with self.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            self.query(client, f"CREATE SCHEMA {self.schema}")
            if kind == "insert":
                self.query(client, "CREATE TABLE t AS SELECT 'first' AS v")
            cluster.workers[0].kill()
            client.submit(WRITES[kind], id="w", catalog="lake", schema=self.schema)
        shutil.copytree(folder / "real", folder / "backup")
        with self.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            assert client.wait_ended("w")["state"] == "complete"
            self.rows = self.query(client, "TABLE t")
            (path,) = {path for (path,) in self.query(client, 'SELECT file_path FROM "t$files" WHERE record_count = 3')}
        self.files = Path(path.removeprefix("file:")).parent

    def cluster(self, name: str, url: str | None = None) -> Cluster:
        settings = {"catalog": f"lake={url or self.url}", "sweep_seconds": 1}
        return Cluster(self.folder / name, None, env=s3_env("http://127.0.0.1:9"), coordinator=settings)

    def query(self, client: Client, sql: str) -> list[tuple]:
        return sorted(client.query(sql, catalog="lake", schema=self.schema).rows)

    def run(self, sql: str) -> list[tuple]:
        with self.cluster(uuid.uuid4().hex) as cluster:
            return self.query(cluster.start(1, 1).client(), sql)

    @contextlib.contextmanager
    def restored(self, workers: int, url: str | None = None) -> Iterator[Client]:
        """It runs until the collector is done with the write."""
        with self.cluster("backup", url) as cluster:
            yield cluster.start(1, workers).client()
            ledger = self.folder / "backup" / "ledger"
            wait_until(lambda: not (ledger / "live" / "w").exists(), "the write to be retired")
            wait_until(lambda: not list(ledger.glob("verdict/w.*")), "the write to be collected")


@pytest.fixture(params=["warehouse", "rest"])
def url(request, tmp_path) -> str:
    is_rest = request.param == "rest"
    return request.getfixturevalue("iceberg_rest").url if is_rest else f"warehouse:{tmp_path}/warehouse"


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_that_runs_again_is_complete_and_changes_no_row(kind, url, tmp_path):
    scene = Scene(tmp_path, url, kind)
    with scene.restored(workers=1) as client:
        assert client.wait_ended("w")["state"] == "complete"
    assert scene.run("TABLE t") == scene.rows


@pytest.mark.parametrize("kind", WRITES)
def test_only_the_files_that_no_snapshot_names_are_collected(kind, url, tmp_path):
    scene = Scene(tmp_path, url, kind)
    scene.run("ALTER TABLE t RENAME TO u")
    (loser := scene.files / "s9-t9-e9-a9_0.parquet").touch()
    with scene.restored(workers=0) as client:
        client.cancel("w")
    assert (scene.run("TABLE u"), loser.exists()) == (scene.rows, False)


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_is_known_again_once_its_table_has_been_renamed(kind, url, tmp_path):
    scene = Scene(tmp_path, url, kind)
    scene.run("ALTER TABLE t RENAME TO u")
    with scene.restored(workers=1) as client:
        assert client.wait_ended("w")["state"] == "complete"
        assert scene.query(client, "SHOW TABLES") == [("u",)]


@pytest.mark.parametrize("ending", ["complete", "cancelled"])
def test_a_write_is_known_again_once_its_snapshot_has_expired(ending, iceberg_rest, tmp_path):
    scene = Scene(tmp_path, iceberg_rest.url, "insert")
    table = iceberg_rest.pyiceberg().load_table((scene.schema, "t"))
    merges = {"commit.manifest-merge.enabled": ending == "cancelled", "commit.manifest.min-count-to-merge": 1}
    merges = {name: str(value).lower() for name, value in merges.items()}
    table.transaction().set_properties(merges).remove_properties("holdfast.latest-writes").commit_transaction()
    table.append(table.scan().to_arrow()[:1])
    table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()
    rows = scene.run("TABLE t")
    with scene.restored(workers=int(ending == "complete")) as client:
        ending == "complete" or client.cancel("w")
        assert client.wait_ended("w")["state"] == ending
    assert scene.run("TABLE t") == rows


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("workers", [0, 1])
def test_a_copy_with_another_catalog_leaves_the_originals_table_alone(kind, workers, tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/real/warehouse", kind)
    with scene.restored(workers, f"warehouse:{tmp_path}/backup/warehouse") as client:
        workers or client.cancel("w")
        assert client.wait_ended("w")["state"] == ("failed" if workers else "cancelled")
    assert scene.run("TABLE t") == scene.rows


@pytest.mark.parametrize("kind", WRITES)
def test_a_table_that_another_rest_catalog_may_have_keeps_its_files(kind, iceberg_rest, tmp_path):
    scene, catalog = Scene(tmp_path, iceberg_rest.url, kind), iceberg_rest.pyiceberg()
    metadata = catalog.load_table((scene.schema, "t")).metadata_location
    catalog.drop_table((scene.schema, "t"))
    with scene.restored(workers=0) as client:
        client.cancel("w")
    catalog.register_table((scene.schema, "t"), metadata)
    assert scene.run("TABLE t") == scene.rows


def test_so_does_one_whose_manifests_lie_elsewhere(iceberg_rest, tmp_path):
    scene, catalog = Scene(tmp_path, iceberg_rest.url, "insert"), iceberg_rest.pyiceberg()
    catalog.drop_table((scene.schema, "t"))
    for manifest in list((scene.files.parents[1] / "metadata").glob("*.avro")):
        shutil.move(manifest, tmp_path)
    files = set(scene.files.iterdir())
    with scene.restored(workers=0) as client:
        client.cancel("w")
    assert all(file.exists() for file in files)


@pytest.mark.parametrize("ledger", ["real", "backup"])
def test_a_warehouse_that_is_absent_is_waited_for(ledger, tmp_path):
    """Its coordinator finds an empty folder. In the backup the `INSERT` has not ended."""
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster(ledger, f"warehouse:{tmp_path}/empty") as cluster:
        client = cluster.start(1, 1).client()
        for sql in ["SHOW TABLES", "CREATE SCHEMA other"]:
            body = {"sql": sql, "catalog": "lake", "schema": scene.schema}
            error = client.request("PUT", f"/v1/queries/{uuid.uuid4().hex}", body).json()["error"]
            assert error["code"] == "CATALOG_UNAVAILABLE" and "mount the warehouse's disk" in error["message"]
        wait_until(
            lambda: ledger == "real" or "could not commit yet" in cluster.coordinators[0].process.tail(), "a try"
        )
    with scene.cluster(ledger) as cluster:
        cluster.start(1, 1)
        assert cluster.client().wait_ended("w")["state"] == "complete"
        assert scene.query(cluster.client(), "TABLE t") == scene.rows


def test_a_warehouse_that_has_lost_its_last_records_is_refused_until_they_are_given_up(tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    max((tmp_path / "warehouse" / "_catalog").iterdir()).unlink()
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.* has 2 records, but this cluster has seen 3") as refusal:
            scene.query(client, "TABLE t")
        Path(str(refusal.value).rpartition("file://")[2]).touch()
        assert scene.query(client, "TABLE t") == [("first",)]


@pytest.mark.parametrize("ledger", ["the same", "a new one"])
def test_records_that_were_given_up_and_come_back_are_not_joined_to_their_successors(ledger, tmp_path):
    """They reach a checkpoint, to which a coordinator leaps."""
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse" / "_catalog"
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        for n in range(62):
            scene.query(client, f"CREATE SCHEMA s{n}")
    found = {path: path.read_bytes() for path in sorted(records.iterdir())[3:]}
    [path.unlink() for path in found]
    records.with_suffix(".lost-65").touch()
    name = "real" if ledger == "the same" else "new"
    with scene.cluster(name) as cluster:
        scene.query(cluster.start(1, 1).client(), "INSERT INTO t VALUES 'later'")
    [path.write_bytes(content) for path, content in found.items() if not path.exists()]
    with scene.cluster(name) as cluster, pytest.raises(QueryFailed, match=r"CORRUPT_FILE.*two histories"):
        scene.query(cluster.start(1, 1).client(), "TABLE t")


def test_a_coordinator_that_has_not_seen_the_lost_records_misses_them_too(tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("real") as cluster:
        writer, idle = [Client([node.url]) for node in cluster.start(2, 1).coordinators]
        assert scene.query(idle, "TABLE t") == scene.rows
        idle_node = cluster.coordinators[1]
        idle_node.freeze()
        scene.query(writer, "CREATE SCHEMA lost")
        max((tmp_path / "warehouse" / "_catalog").iterdir()).unlink()
        idle_node.thaw()
        with pytest.raises(QueryFailed, match="has 3 records, but this cluster has seen 4"):
            scene.query(idle, "TABLE t")


def test_giving_up_records_once_covers_no_later_loss(tmp_path):
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse" / "_catalog"
    shutil.rmtree(records), records.with_suffix(".lost-3").touch()
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        client.query("CREATE SCHEMA lake.kept"), client.query("CREATE SCHEMA lake.lost")
    max(records.iterdir()).unlink()
    with scene.cluster("real") as cluster, pytest.raises(QueryFailed, match=r"has 1 records.*_catalog\.lost-3\.2"):
        cluster.start(1, 1).client().query("SHOW SCHEMAS FROM lake")


def test_a_longer_history_does_not_take_the_place_of_confirmed_writes(tmp_path):
    scene, warehouse = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse"
    warehouse.rename(tmp_path / "disk"), warehouse.mkdir(), (warehouse / "_catalog.lost-3").touch()
    with scene.cluster("real") as cluster:
        cluster.start(1, 1).client().query("CREATE SCHEMA lake.confirmed")
    warehouse.rename(tmp_path / "hidden"), (tmp_path / "disk").rename(warehouse)
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.* has 3 records, but this cluster has seen others"):
            scene.query(client, "TABLE t")
        (warehouse / "_catalog.lost-3.1").touch()
        assert scene.query(client, "TABLE t") == scene.rows
