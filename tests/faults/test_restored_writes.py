"""A ledger and its catalogs may have two histories, if one of them was restored to a time when a write ran."""

import contextlib
import shutil
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.iceberg_rest import IcebergRest
from harness.services.s3 import s3_env
from harness.system.files import file_sizes, matches
from harness.system.process import free_port
from harness.workloads.lake import ALWAYS, Lake, lake_cluster, rewrite_and_expire
from harness.workloads.writes import init_warehouse

ROWS = "SELECT CAST(uuid() AS varchar) AS v FROM UNNEST(sequence(1, 3))"
WRITES = {"insert": f"INSERT INTO t {ROWS}", "create": f"CREATE TABLE t AS {ROWS}"}
# What a coordinator logs when the catalog cannot say whether it has a write that was live at its start.
UNSETTLED = "an orphaned write is not settled yet"
# What the collector logs when it puts off deleting them.
KEPT = "a write's files are kept for now"
REST_COMMIT = "^POST .*add-snapshot"


class Backup:
    """The write `w` is accepted, and a backup is made.

    Unless `adopt_copy` is called, the backup is adopted as a move. It then knows no more than a cluster that was
    restored in place, and never told so.
    """

    def __init__(self, folder: Path, url: str, kind: str, env: dict[str, str] | None = None, witness: str = ""):
        self.folder, self.url, self.schema = folder, url, f"s{uuid.uuid4().hex[:12]}"
        self.env = env or s3_env("http://127.0.0.1:9")
        self.more_catalogs = [f"witness={witness}"] if witness else []
        for warehouse in (it for it in (url, witness) if it.startswith("warehouse:")):
            init_warehouse(warehouse, env=self.env).check_returncode()
        with self.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            self.query(client, f"CREATE SCHEMA {self.schema}")
            if kind == "insert":
                self.query(client, "CREATE TABLE t AS SELECT 'first' AS v")
            cluster.workers[0].kill()
            client.submit(WRITES[kind], id="w", catalog="lake", schema=self.schema)
        self.back_up()

    def back_up(self) -> None:
        shutil.rmtree(self.folder / "backup", ignore_errors=True)
        shutil.copytree(self.folder / "real", self.folder / "backup")
        self.is_adopted = False

    def adopt_copy(self) -> None:
        self.is_adopted = True
        self.cluster("backup").adopt()

    def cluster(self, name: str, url: str | None = None) -> Cluster:
        settings = {"catalog": [f"lake={url or self.url}", *self.more_catalogs], "sweep_seconds": 1}
        cluster = Cluster(self.folder / name, None, env=self.env, coordinator=settings, init=False)
        if name == "backup" and not self.is_adopted:
            cluster.adopt(move=True)
            self.is_adopted = True
        return cluster

    def query(self, client: Client, sql: str) -> list[tuple]:
        return sorted(client.query(sql, catalog="lake", schema=self.schema).rows)

    def run(self, sql: str) -> list[tuple]:
        with self.cluster(uuid.uuid4().hex) as cluster:
            return self.query(cluster.start(1, 1).client(), sql)

    @contextlib.contextmanager
    def restored(self, workers: int, url: str | None = None, *, may_defer: bool = False) -> Iterator[Client]:
        """It runs until the collector is done with the write, or with `may_defer` until it has put that off."""
        with self.cluster("backup", url) as cluster:
            yield cluster.start(1, workers).client()
            ledger = self.folder / "backup" / "ledger"
            wait_until(lambda: not (ledger / "live" / "w").exists(), "the write to be retired")
            log = cluster.coordinators[0].process.log
            wait_until(lambda: not matches(ledger, "verdict/w.*") or (may_defer and KEPT in log.read_text()), "a sweep")


class Scene(Backup):
    """The write is then completed."""

    def __init__(self, folder: Path, url: str, kind: str):
        super().__init__(folder, url, kind)
        with self.cluster("real") as cluster:
            client = cluster.start(1, 1).client()
            assert client.wait_ended("w")["state"] == "complete"
            self.rows = self.query(client, "TABLE t")
            (path,) = {path for (path,) in self.query(client, 'SELECT file_path FROM "t$files" WHERE record_count = 3')}
        self.files = Path(path.removeprefix("file:")).parent


def is_frozen(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")
    return False


def freeze_at(cluster: Cluster, gateway: Gateway, pattern: str) -> list[Request]:
    """Its coordinator is frozen as it sends such a request, which is not forwarded but put in the list."""
    kept: list[Request] = []

    def is_still() -> bool:
        return any(is_frozen(node.pid) for node in cluster.coordinators)

    def keep(request: Request) -> None:
        cluster.coordinators[0].freeze()
        wait_until(is_still, "it to be frozen")
        kept.append(request)

    # It may hedge the request before it is frozen.
    gateway.on(pattern, keep, drop_copies_while=lambda: not kept or is_still())
    return kept


@contextlib.contextmanager
def held_up(cluster: Cluster, workers: int, gateway: Gateway, pattern: str) -> Iterator[Request]:
    """Starts the cluster, which runs the write until that request. Without workers it cancels it."""
    kept = freeze_at(cluster.start(1, 0), gateway, pattern)
    [cluster.add_worker() for _ in range(workers)] or cluster.client().cancel("w")
    yield wait_until(lambda: kept, "the request")[0]
    cluster.coordinators[0].thaw()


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
@pytest.mark.parametrize("ending", ["a cancel", "a limit"])
def test_a_write_whose_rows_are_there_ends_in_no_other_way(kind, ending, url, tmp_path):
    scene = Scene(tmp_path, url, kind)
    with scene.cluster("backup") as cluster:
        cluster.add_coordinator(**{"stall_seconds": 1} if ending == "a limit" else {})
        client = cluster.client()
        ending == "a limit" or client.cancel("w")
        assert client.wait_ended("w")["state"] == "complete"
        assert client.result("w").rows == [(3,)]
    assert scene.run("TABLE t") == scene.rows


def test_a_cancel_of_a_write_that_has_been_made_is_too_late_while_the_catalog_is_down(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Scene(tmp_path, gateway.url, "insert")
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("backup") as cluster:
            client = cluster.start(1, 1).client()
            status = client.cancel("w")
            assert (status["state"], status["committing"]) == ("running", True)
            gateway.clear()
            assert client.wait_ended("w")["state"] == "complete"
            assert scene.query(client, "SELECT count(*) FROM t") == [(4,)]


def test_no_later_cancel_wins_once_one_was_too_late(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            kept = freeze_at(real.start(1, 0), gateway, REST_COMMIT)
            real.add_worker(), wait_until(lambda: kept, "the commit"), real.coordinators[0].kill()
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("backup") as cluster:
            client = cluster.start(1, 0).client()
            assert client.cancel("w")["committing"]
            gateway.clear()
            status = client.cancel("w")
            assert status["committing"] or status["error"]["code"] == "COMMIT_UNKNOWN"
            assert client.wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"


def test_a_write_whose_rows_may_be_there_ends_unknown_while_its_catalog_is_down(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Scene(tmp_path, gateway.url, "insert")
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("backup") as cluster:
            cluster.add_coordinator(stall_seconds=1)
            assert cluster.client().wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"
        gateway.clear()
        assert scene.run("TABLE t") == scene.rows


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_whose_table_has_left_the_catalog_is_not_told_to_be_cancelled(kind, iceberg_rest, tmp_path):
    scene = Scene(tmp_path, iceberg_rest.url, kind)
    iceberg_rest.pyiceberg().drop_table((scene.schema, "t"))
    with scene.cluster("backup") as cluster:
        assert cluster.start(1, 0).client().cancel("w")["error"]["code"] == "COMMIT_UNKNOWN"


@pytest.mark.parametrize(("keeps_metadata_files", "ending"), [(True, "complete"), (False, "COMMIT_UNKNOWN")])
def test_nor_is_one_whose_traces_have_been_erased(keeps_metadata_files, ending, iceberg_rest, tmp_path):
    scene = Scene(tmp_path, iceberg_rest.url, "insert")
    rewrite_and_expire(iceberg_rest.pyiceberg().load_table((scene.schema, "t")), False, keeps_metadata_files)
    with scene.cluster("backup") as cluster:
        status = cluster.start(1, 0).client().cancel("w")
        assert (status["error"]["code"] if status["error"] else status["state"]) == ending


def test_a_cancel_wins_without_the_catalog_if_a_peer_has_outlived_the_writes_owner(iceberg_rest, tmp_path):
    # The owner is frozen and never replaced, so the write has no owner that answers.
    with lake_cluster(tmp_path, iceberg_rest.url, takeover_after_ms=600_000) as (cluster, gateway):
        lake = Lake(cluster, gateway, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        cluster.workers[0].kill(), cluster.add_coordinator()
        query = lake.submit("INSERT INTO t VALUES 2")
        owner, newcomer = cluster.node(lake.client.status(query)["owner"]), cluster.add_coordinator()
        owner.freeze()
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        assert Client([newcomer.url]).cancel(query)["state"] == "cancelled"


def test_a_newcomer_that_reaches_neither_that_peer_nor_the_catalog_goes_by_the_ticket(iceberg_rest, tmp_path):
    with lake_cluster(tmp_path, iceberg_rest.url, takeover_after_ms=600_000) as (cluster, gateway):
        lake = Lake(cluster, gateway, iceberg_rest.pyiceberg())
        lake.direct("CREATE TABLE t AS SELECT 1 AS n")
        [owner], port = cluster.coordinators, free_port()
        # Nobody listens at the address that its peers know.
        cluster.workers[0].kill(), cluster.add_coordinator(advertise="http://127.0.0.1:9", port=port)
        query = Client([owner.url]).submit("INSERT INTO t VALUES 2", catalog="lake", schema=lake.schema)["id"]
        owner.freeze()
        newcomer = cluster.add_coordinator()
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        for url in newcomer.url, f"http://127.0.0.1:{port}":
            assert Client([url]).cancel(query)["state"] == "cancelled"
        gateway.clear(), owner.thaw(), cluster.add_worker()
        assert Client([owner.url]).wait_ended(query)["state"] == "cancelled"
        assert lake.contents() == {"t": [1]}


def test_after_a_restart_a_write_is_taken_over_though_its_catalog_is_slow(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        # With an empty ticket the catalog would not be waited for.
        [ticket] = matches(iceberg_rest.warehouse / scene.schema, "**/_pending*")
        ticket.write_text("committing")
        # That is longer than a first look waits.
        gateway.on("^GET .*/tables/t ", lambda it: time.sleep(5.2) or it.forward(), ALWAYS)
        with scene.cluster("real") as cluster:
            client, log = cluster.start(1, 1).client(), cluster.coordinators[0].process.tail
            wait_until(lambda: "taking over" in log(), "the takeover")
            gateway.clear()
            assert client.wait_ended("w")["state"] == "complete"


def test_after_a_restart_a_cancel_does_not_wait_for_the_catalog_while_the_write_runs(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as cluster:
            client = cluster.start(1, 0).client()
            client.wait_for("w", lambda it: it["stats"]["takeovers"])
            # By the time that the catalog answers, the write is prepared.
            prepare = lambda: client.wait_for("w", lambda it: it.get("committing") or it["state"] == "cancelled")  # noqa: E731
            gateway.on(".", lambda it: (cluster.workers or cluster.add_worker(), prepare(), it.forward())[2])
            assert client.cancel("w")["state"] == "cancelled"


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
        assert client.result("w").rows == [(3,)]


def test_a_create_that_was_cancelled_since_the_backup_is_not_made(iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "create")
    with scene.cluster("real") as cluster:
        cluster.start(1, 0).client().cancel("w")
        wait_until(lambda: not matches(iceberg_rest.warehouse / scene.schema, "*"), "its folder to go")
    with scene.restored(workers=1) as client:
        assert client.wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"
        assert scene.query(client, "SHOW TABLES") == []


def test_a_renamed_table_that_does_not_answer_is_waited_for(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Scene(tmp_path, gateway.url, "insert")
        scene.run("ALTER TABLE t RENAME TO u")
        gateway.on(f"^GET .*/{scene.schema}/tables/u ", lambda _: Answer.of_catalog(503, "Unavailable"), ALWAYS)
        with scene.cluster("backup") as cluster:
            client, log = cluster.start(1, 1).client(), cluster.coordinators[0].process.tail
            client.wait_for("w", lambda it: it["state"] == "failed" or UNSETTLED in log())
            gateway.clear()
            assert client.wait_ended("w")["state"] == "complete"


def test_the_collector_asks_no_second_registration_of_a_table(iceberg_rest, tmp_path):
    scene, catalog = Scene(tmp_path, iceberg_rest.url, "insert"), iceberg_rest.pyiceberg()
    earlier = catalog.load_table((scene.schema, "t")).metadata.metadata_log[0].metadata_file
    catalog.register_table((scene.schema, "copy"), earlier)
    scene.run(f"CREATE SCHEMA {scene.schema}_away"), scene.run(f"ALTER TABLE t RENAME TO {scene.schema}_away.t")
    with scene.restored(workers=0) as client:
        client.cancel("w")
    assert scene.run(f"TABLE {scene.schema}_away.t") == scene.rows


def expire_the_write(iceberg_rest: IcebergRest, schema: str, is_merged: bool) -> None:
    table = iceberg_rest.pyiceberg().load_table((schema, "t"))
    merges = {"commit.manifest-merge.enabled": is_merged, "commit.manifest.min-count-to-merge": 1}
    merges = {name: str(value).lower() for name, value in merges.items()}
    table.transaction().set_properties(merges).remove_properties("holdfast.latest-writes").commit_transaction()
    table.append(table.scan().to_arrow()[:1])
    table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots()[:-1]]).commit()


def test_a_merged_write_is_known_again_though_the_catalog_is_down_at_its_takeover(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Scene(tmp_path, gateway.url, "insert")
        expire_the_write(iceberg_rest, scene.schema, is_merged=True)
        rows = scene.run("TABLE t")
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("backup") as cluster:
            client = cluster.start(1, 1).client()
            wait_until(lambda: UNSETTLED in cluster.coordinators[0].process.tail(), "a look at the catalog")
            gateway.clear()
            assert client.wait_ended("w")["state"] == "complete"
        assert scene.run("TABLE t") == rows


def test_a_prepared_write_is_known_again_once_its_manifest_has_been_merged(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, REST_COMMIT):
                scene.back_up()
            assert real.client().wait_ended("w")["state"] == "complete"
        expire_the_write(iceberg_rest, scene.schema, is_merged=True)
        rows = scene.run("TABLE t")
        with scene.restored(workers=0) as client:
            assert client.wait_ended("w")["state"] == "complete"
        assert scene.run("TABLE t") == rows


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("workers", [0, 1])
def test_a_write_is_known_again_once_its_snapshot_has_expired(is_merged, workers, iceberg_rest, tmp_path):
    scene = Scene(tmp_path, iceberg_rest.url, "insert")
    expire_the_write(iceberg_rest, scene.schema, is_merged)
    rows = scene.run("TABLE t")
    with scene.restored(workers) as client:
        workers or client.cancel("w")
        assert client.wait_ended("w")["state"] == "complete"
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
        wait_until(lambda: ledger == "real" or UNSETTLED in cluster.coordinators[0].process.tail(), "a try")
    with scene.cluster(ledger) as cluster:
        cluster.start(1, 1)
        assert cluster.client().wait_ended("w")["state"] == "complete"
        assert scene.query(cluster.client(), "TABLE t") == scene.rows


def test_a_new_ledger_learns_of_a_warehouse_before_any_statement(tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("new") as cluster:
        cluster.start(1, 0)
        # Its folder is made first, and the position is the length of a file in that.
        marks = tmp_path / "new/ledger/warehouse"
        wait_until(lambda: any(file_sizes(marks).values()), "its position", 30)
    with scene.cluster("new", f"warehouse:{tmp_path}/empty") as cluster:
        answer = cluster.start(1, 0).client().request("PUT", "/v1/queries/q", {"sql": "CREATE SCHEMA lake.other"})
        assert answer.json()["error"]["code"] == "CATALOG_UNAVAILABLE"


def accept_loss(scene: Scene, ledger: str = "real") -> None:
    init_warehouse(scene.url, "--accept-loss=lake", f"--ledger={scene.cluster(ledger).ledger}").check_returncode()


@pytest.mark.parametrize("ledger", ["real", "new"])
def test_a_warehouse_that_has_lost_its_last_records_is_refused_until_they_are_given_up(ledger, tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    max((tmp_path / "warehouse" / "_catalog").glob("*.json")).unlink()
    with scene.cluster(ledger) as cluster:
        client = cluster.start(1, 1).client()
        for sql in "TABLE t", "INSERT INTO t VALUES 'later'":
            with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.* has 3 records, but has had 4.*--accept-loss lake"):
                scene.query(client, sql)
        accept_loss(scene, ledger)
        assert scene.query(client, "TABLE t") == [("first",)]


@pytest.mark.parametrize("ledger", ["the same", "a new one"])
def test_records_that_were_given_up_and_come_back_are_not_joined_to_their_successors(ledger, tmp_path):
    """They reach a checkpoint, to which a coordinator leaps."""
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse" / "_catalog"
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        for n in range(62):
            scene.query(client, f"CREATE SCHEMA s{n}")
    found = {path: path.read_bytes() for path in sorted(records.iterdir())[4:]}
    [path.unlink() for path in found]
    accept_loss(scene)
    name = "real" if ledger == "the same" else "new"
    with scene.cluster(name) as cluster:
        scene.query(cluster.start(1, 1).client(), "INSERT INTO t VALUES 'later'")
    [path.write_bytes(content) for path, content in found.items() if not path.exists()]
    with scene.cluster(name) as cluster, pytest.raises(QueryFailed, match=r"CORRUPT_FILE.*two histories"):
        scene.query(cluster.start(1, 1).client(), "TABLE t")


@pytest.mark.parametrize("ledger", ["new", "backup"])
def test_a_ledger_that_has_seen_neither_history_of_a_warehouse_does_not_join_them(ledger, tmp_path):
    """The backup has seen the first three records, and the histories part after the fourth."""
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse" / "_catalog"
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        for n in range(62):
            scene.query(client, f"CREATE SCHEMA s{n}")
    found = {path: path.read_bytes() for path in sorted(records.iterdir())[4:]}
    [path.unlink() for path in found]
    scene.run("INSERT INTO t VALUES 'later'")
    [path.write_bytes(content) for path, content in found.items() if not path.exists()]
    with scene.cluster(ledger) as cluster:
        client = cluster.start(1, 1).client()
        with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.*6\.json.*two histories"):
            scene.query(client, "TABLE t")
        [path.write_bytes(content) for path, content in found.items()]
        with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.*has had another record 5"):
            scene.query(client, "TABLE t")
        accept_loss(scene, ledger)
        assert scene.query(client, "TABLE t") == scene.rows


def test_a_coordinator_that_has_not_seen_the_lost_records_misses_them_too(tmp_path):
    scene = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("real") as cluster:
        writer, idle = [Client([node.url]) for node in cluster.start(2, 1).coordinators]
        assert scene.query(idle, "TABLE t") == scene.rows
        idle_node = cluster.coordinators[1]
        idle_node.freeze()
        scene.query(writer, "CREATE SCHEMA lost")
        [path.unlink() for path in sorted((tmp_path / "warehouse" / "_catalog").iterdir())[4:]]
        idle_node.thaw()
        with pytest.raises(QueryFailed, match="has 4 records, but has had 5"):
            scene.query(idle, "TABLE t")


def test_giving_up_records_once_covers_no_later_loss(tmp_path):
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse" / "_catalog"
    shutil.rmtree(records), accept_loss(scene)
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        client.query("CREATE SCHEMA lake.kept"), client.query("CREATE SCHEMA lake.lost")
    [path.unlink() for path in sorted(records.iterdir())[2:]]
    with scene.cluster("real") as cluster, pytest.raises(QueryFailed, match="has 2 records, but has had 3"):
        cluster.start(1, 1).client().query("SHOW SCHEMAS FROM lake")


def test_a_longer_history_does_not_take_the_place_of_confirmed_writes(tmp_path):
    scene, warehouse = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse"
    warehouse.rename(tmp_path / "disk"), warehouse.mkdir(), accept_loss(scene)
    with scene.cluster("real") as cluster:
        cluster.start(1, 1).client().query("CREATE SCHEMA lake.confirmed")
    warehouse.rename(tmp_path / "hidden"), (tmp_path / "disk").rename(warehouse)
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.* has had another record 2"):
            scene.query(client, "TABLE t")
        accept_loss(scene)
        assert scene.query(client, "TABLE t") == scene.rows


def test_the_first_coordinator_of_a_ledger_confirms_no_write_to_a_warehouse_that_is_not_mounted(tmp_path):
    scene, warehouse = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse"
    warehouse.rename(tmp_path / "disk"), warehouse.mkdir()
    with scene.cluster("new") as cluster:
        client = cluster.start(1, 1).client()
        error = client.request("PUT", "/v1/queries/q", {"sql": "CREATE SCHEMA lake.other"}).json()["error"]
        assert error["code"] == "CATALOG_UNAVAILABLE" and "holdfast init" in error["message"]
        assert not list(warehouse.iterdir())
        (tmp_path / "disk").rename(warehouse)
        assert scene.query(client, "TABLE t") == scene.rows


def test_a_ledger_that_has_seen_one_history_of_a_warehouse_does_not_miss_the_write_of_another(tmp_path):
    """The records that come back reach a checkpoint, to which a coordinator leaps."""
    scene, records = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "warehouse/_catalog"
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        for n in range(62):
            scene.query(client, f"CREATE SCHEMA s{n}")
    found = {path: path.read_bytes() for path in sorted(records.iterdir())[4:]}
    [path.unlink() for path in found]
    scene.run("INSERT INTO t VALUES 'later'")
    [path.write_bytes(content) for path, content in found.items() if not path.exists()]
    with scene.cluster("real") as cluster:
        client = cluster.start(1, 1).client()
        for sql in "TABLE t", "INSERT INTO t VALUES 'last'":
            with pytest.raises(QueryFailed, match=r"CORRUPT_FILE.*two histories"):
                scene.query(client, sql)


def test_a_loss_that_an_earlier_release_accepted_stays_accepted(tmp_path):
    """That release had seen nine records, and kept the position of what followed the loss under `lake.9`."""
    scene, keys = Scene(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert"), tmp_path / "real/ledger/warehouse"
    (keys / "lake").rename(keys / "lake.9"), (keys / "lake.sample").rename(keys / "lake.9.sample")
    (keys / "lake").write_bytes(bytes(10)), (keys / "lake.sample").write_text("9 lost")
    with scene.cluster("real") as cluster:
        scene.query(cluster.start(1, 1).client(), "CREATE SCHEMA later")
    [path.unlink() for path in sorted((tmp_path / "warehouse/_catalog").iterdir())[4:]]
    with scene.cluster("real") as cluster, pytest.raises(QueryFailed, match="has 4 records, but has had 5"):
        scene.query(cluster.start(1, 1).client(), "TABLE t")
    accept_loss(scene)
    with scene.cluster("real") as cluster:
        assert scene.query(cluster.start(1, 1).client(), "TABLE t") == scene.rows
