"""Live files outlast restores, a coordinator that is cut off, and a catalog that respells paths."""

import json
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

from harness import Client, Cluster, wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_client
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS, Lake, lake_cluster
from harness.workloads.shared_files import needed_files, on_disk
from harness.workloads.writes import init_warehouse
from tests.faults.test_clones import age
from tests.faults.test_rest_commits import kill_owner_at
from tests.faults.test_restored_writes import Scene
from tests.test_shared_files import EXPIRE, deny, missing


def test_a_copy_keeps_the_files_of_a_write_whatever_the_totals_of_later_snapshots_say(tmp_path, iceberg_rest):
    scene = Scene(tmp_path, iceberg_rest.url, "insert")
    table = iceberg_rest.pyiceberg().load_table((scene.schema, "t"))
    table.append(pa.table({"v": ["other"]}))
    table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()
    # DuckDB 1.5 counts from zero after a snapshot without totals.
    metadata = json.loads((file := on_disk(table.refresh().metadata_location)).read_text())
    metadata["snapshots"][-1]["summary"]["total-data-files"] = "1"
    file.write_text(json.dumps(metadata))
    file.with_name(f".{file.name}.crc").unlink()
    needed = needed_files([table])
    age(list((tmp_path / "backup").rglob("*")), hours=24)
    scene.adopt_copy()
    with scene.restored(workers=1) as client:
        client.wait_ended("w")
    assert all(file.exists() for file in needed)


def test_an_expiry_waits_for_the_submission_of_a_coordinator_that_it_cannot_reach_at_first(tmp_path, iceberg_rest):
    pinned, released, port, calls = threading.Event(), threading.Event(), free_port(), []

    def hold(request):
        answer = request.forward()
        pinned.set()
        released.wait(60)
        return answer

    with lake_cluster(tmp_path, iceberg_rest.url) as own, Gateway(f"http://127.0.0.1:{port}") as front:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        # The expiry must not go to the peer itself.
        lake.client = Client(lake.cluster.urls())
        peer = lake.cluster.add_coordinator(advertise=front.url, port=port)
        wait_until(lambda: peer.id in lake.client.nodes(), "the peer to be seen")
        front.on("await-submissions", lambda request: calls.append(request) or Answer(502), ALWAYS)
        lake.gateway.on(r"^GET \S+/tables/t\b", hold)
        reader = ThreadPoolExecutor(1).submit(
            Client([f"http://127.0.0.1:{port}"]).query, f"SELECT n + 1 FROM lake.{lake.schema}.t"
        )
        assert pinned.wait(60)
        lake.direct("CREATE OR REPLACE TABLE t AS SELECT 5 AS n")
        expiry = lake.submit("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')", "direct")
        wait_until(lambda: len(calls) > 2 or lake.client.status(expiry)["state"] == "complete", "the expiry to ask")
        released.set()
        assert reader.result().rows == [(2,)]
        front.clear()
        assert lake.ending(expiry) == "complete"


def test_a_commit_keeps_its_manifest_list_though_the_catalog_respells_it(tmp_path, iceberg_rest):
    def respell(request):
        request.body = request.body.replace(b'"manifest-list":"file:///', b'"manifest-list":  "file:/')
        return request.forward()

    with lake_cluster(tmp_path, iceberg_rest.url) as own:
        lake = Lake(*own, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t (n int)")
        lake.gateway.on("^POST .*add-snapshot", respell)
        assert lake.run("INSERT INTO t VALUES 1") == "complete"
        url = lake.table().current_snapshot().manifest_list
        assert "///" not in url and on_disk(url).exists() and lake.contents() == {"t": [1]}


def test_a_warehouse_that_was_copied_while_it_was_written_is_readable_once_the_loss_is_accepted(tmp_path):
    root, backup = tmp_path / "warehouse", tmp_path / "backup"
    with Cluster(tmp_path / "cluster", None, coordinator={"catalog": f"w=warehouse:{root}"}) as cluster:
        client = cluster.start(1, 1).client()
        client.query("CREATE TABLE w.default.t AS SELECT 1 AS n")
        for part in ("default/*/data", "default/*/metadata", "_catalog"):
            [folder] = root.glob(part)
            shutil.copytree(folder, backup / folder.relative_to(root))
            client.query("INSERT INTO w.default.t VALUES 2")
    shutil.rmtree(root)
    backup.rename(root)
    said = init_warehouse(f"warehouse:{root}", "--accept-loss=w", f"--ledger={cluster.ledger}").stdout
    assert "default.t lacks" in said
    [rollback] = re.findall(r"EXECUTE \S+", said)
    with Cluster(tmp_path / "cluster", None, coordinator={"catalog": f"w=warehouse:{root}"}) as cluster:
        client = cluster.start(1, 1).client()
        client.query(f"ALTER TABLE w.default.t {rollback}")
        assert client.query("TABLE w.default.t").rows == [(1,)]


@pytest.mark.parametrize("after_commit", [False, True])
def test_an_expiry_that_the_storage_denies_to_one_coordinator_is_made_by_another(
    after_commit, new_cluster, services, s3
):
    def deny() -> None:
        gateway.on(
            r"^GET \S+/other-|^(DELETE|POST \S+delete)",
            lambda _: Answer(403, b"<Error><Code>AccessDenied</Code></Error>"),
            ALWAYS,
        )

    with Gateway(s3.endpoint) as gateway:
        cluster = new_cluster(None, **services, coordinator={"catalog": f"w=warehouse:{s3.new_url()}"}).start(1, 1)
        for sql in ("CREATE TABLE t AS SELECT 1 n", "DELETE FROM t", "CREATE TABLE other AS SELECT 2 n"):
            cluster.client().query(sql, catalog="w", schema="default")
        cluster.env["coordinator"] = s3.env | {"AWS_ENDPOINT_URL": gateway.url}
        denied = Client([cluster.add_coordinator().url])
        cluster.wait_ready()
        if after_commit:
            gateway.on(r"^PUT \S+metadata\.json", lambda request: deny() or request.forward())
        else:
            deny()
        query = denied.submit("ALTER TABLE w.default.t EXECUTE expire_snapshots(retention_threshold => '0s')")
        status = denied.wait_ended(query["id"])
        assert (status["state"], status["stats"]["takeovers"] > 0) == ("complete", True), status


@pytest.mark.parametrize("obstacle", ["denial", "outage"])
@pytest.mark.parametrize("catalog", ["local", "lake"])
def test_a_successor_commits_no_expiry_whose_check_fails(tmp_path, iceberg_rest, catalog, obstacle):
    """The first owner dies in its check, or through REST with its request on its way."""
    iceberg_rest.clear()
    with Gateway(iceberg_rest.url) as third:
        more = [f"local=warehouse:{tmp_path}/local", f"third={third.url}"]
        with lake_cluster(tmp_path, iceberg_rest.url, more_catalogs=more) as own:
            lake = Lake(*own, iceberg_rest.pyiceberg())
            schema = f"{catalog}.{lake.schema if catalog == 'lake' else 'default'}"
            lake.direct(f"CREATE TABLE {schema}.t AS SELECT 1 AS n", f"TRUNCATE TABLE {schema}.t")
            lake.direct("CREATE TABLE u (n int)")
            files = {on_disk(path) for (path,) in lake.direct(f'SELECT manifest_list FROM {schema}."t$snapshots"')}
            last = "^POST .*remove-snapshots" if catalog == "lake" else r"^GET \S+/tables/u "
            query = kill_owner_at(lake, f"ALTER TABLE {schema}.t {EXPIRE}", last, arrives=False)
            late = next(it for it in reversed(lake.gateway.seen) if re.search(last, str(it), re.DOTALL))
            if obstacle == "denial":
                third.on(r"^GET \S+/tables/u ", deny, ALWAYS)
            else:
                third.on("^GET ", lambda _: Answer.of_catalog(503, "ServiceUnavailableException"), ALWAYS)
            port = urlsplit(next(node for node in lake.cluster.nodes if node.role == "coordinator").url).port
            lake.cluster.add_coordinator(port=port)
            error = lake.client.wait_ended(query)["error"]
            assert error["code"] == ("PERMISSION_DENIED" if obstacle == "denial" else "COMMIT_CONFLICT"), error
            assert "'third" in error["message"]
            late.forward()
            kept = {on_disk(path) for (path,) in lake.direct(f'SELECT manifest_list FROM {schema}."t$snapshots"')}
            assert len(files) == 2 and files <= kept and not missing(files)


def test_a_successor_goes_on_with_an_expirys_check_where_its_predecessor_was_lost(new_cluster, services, s3):
    """The check reads the 40 manifest lists of another table, and the first owner gets only 30."""
    source, list_of_other = s3.new_url(), r"^GET \S+/other-\S+/snap-"
    with new_cluster(None, env=s3.env, coordinator={"catalog": f"w=warehouse:{source}"}).start(1, 1) as writer:
        for sql in ["CREATE TABLE other AS SELECT 0 n", *["INSERT INTO other VALUES 1"] * 39]:
            writer.client().query(sql, catalog="w", schema="default")
    is_lost, has_checkpoint, reads, checkpoints = threading.Event(), threading.Event(), [], []

    def read_for_successor(request):
        reads.append(request)
        has_checkpoint.wait(60)
        return request.forward()

    with Gateway(s3.endpoint) as gateway:
        catalogs = [f"w=warehouse:{s3.new_url()}", f"folder={source}/default"]
        options = services | {"env": s3.env | {"AWS_ENDPOINT_URL": gateway.url}}
        cluster = new_cluster(None, **options, coordinator={"catalog": catalogs}).start(1, 1)
        for sql in ("CREATE TABLE t AS SELECT 1 n", "DELETE FROM t"):
            cluster.client().query(sql, catalog="w", schema="default")
        stuck = []
        gateway.on(list_of_other, lambda it: stuck.append(it) or (is_lost.wait(120) and None), ALWAYS)
        gateway.on(list_of_other, lambda it: it.forward(), 30)
        gateway.on(r"^GET \S+/self-contained-manifests", lambda it: checkpoints.append(it) or it.forward(), ALWAYS)
        query = cluster.client().submit(f"ALTER TABLE w.default.t {EXPIRE}")["id"]
        wait_until(lambda: len({read.path for read in stuck}) >= 10, "the check to get stuck")
        checkpoints.clear()
        wait_until(lambda: len(checkpoints) >= 3, "a whole checkpoint")
        cluster.coordinators[0].kill()
        is_lost.set()
        gateway.on(list_of_other, read_for_successor, ALWAYS)
        checkpoints.clear()
        client = Client([cluster.add_coordinator().url])
        wait_until(lambda: len(checkpoints) >= 2, "the successor to read the checkpoint")
        has_checkpoint.set()
        assert client.wait_ended(query)["state"] == "complete"
        # A read that is held is hedged, so lists are counted and not requests.
        assert 10 <= len({read.path for read in reads}) <= 27


def test_an_expirys_check_looks_into_many_folders_of_tables_at_a_time(new_cluster, s3):
    """The gateway answers for none of the 32 folders before it has been asked about them all."""
    folders, asked, has_all, in_vain = s3.new_url(), set(), threading.Event(), threading.Event()
    bucket, (_, name, prefix, *_) = s3_client(s3.env), urlsplit(folders)
    for n in range(32):
        bucket.put_object(Bucket=name, Key=f"{prefix.strip('/')}/plain{n}/rows.csv", Body="n\n1\n")

    def wait_for_the_others(request):
        asked.add(re.search(r"plain\d+", request.path)[0])
        if len(asked) < 32 and not has_all.wait(60):
            in_vain.set()
        has_all.set()
        return request.forward()

    with Gateway(s3.endpoint) as gateway:
        catalogs = [f"w=warehouse:{s3.new_url()}", f"folder={folders}"]
        env = s3.env | {"AWS_ENDPOINT_URL": gateway.url}
        client = new_cluster(None, env=env, coordinator={"catalog": catalogs}).start(1, 1).client()
        for sql in ("CREATE TABLE t AS SELECT 1 n", "DELETE FROM t"):
            client.query(sql, catalog="w", schema="default")
        gateway.on(r"^GET \S+plain\d+", wait_for_the_others, ALWAYS)
        client.query(f"ALTER TABLE w.default.t {EXPIRE}")

    assert len(asked) == 32 and not in_vain.is_set()
