"""A clone that was never declared one carries on its original's writes. Neither deletes a file that the other commits.

A copy that is adopted as a move stands for a machine that was cloned with the same paths.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from pathlib import Path

import pytest

from harness import Client, wait_until
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import BUCKET, s3_env
from harness.system.files import matches
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import KEPT, REST_COMMIT, WRITES, Backup, Scene, freeze_at, held_up

SAME_CATALOG = "?id=lake"
# The request that gives a new table its name.
PUBLISH = r'^POST .*/rename .*"destination":\{[^}]*"name":"t"'
# The record by which a cluster that has ended a write keeps others from committing it.
REFUSAL = r"(?s)^PUT \S*/_catalog/\d.*has been given up"


def deny(_: Request) -> Answer:
    return Answer(403, b"<Error><Code>AccessDenied</Code></Error>")


def forbid(_: Request) -> Answer:
    return Answer.of_catalog(403, "ForbiddenException")


def age(files: list[Path], hours: float) -> None:
    assert files
    for file in files:
        os.utime(file, (file.stat().st_mtime - hours * 3600,) * 2)


def collect_after_the_leases(scene: Backup, iceberg_rest) -> None:
    """By then only the table itself tells the copy that the files of its failed write are in use."""
    age(matches(iceberg_rest.warehouse / scene.schema, "**/snap-*.avro"), hours=1)
    with scene.restored(0):
        pass


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("copy", ["cancels in a warehouse", "cancels through REST", "is refused through REST"])
def test_a_copy_keeps_the_files_that_the_original_is_committing(kind, copy, s3, iceberg_rest, tmp_path):
    is_rest, is_refused = copy.endswith("REST"), "refused" in copy
    with Gateway(iceberg_rest.url if is_rest else s3.endpoint) as gateway, Gateway(iceberg_rest.url) as read_only:
        read_only.on("^(POST|DELETE) ", forbid, ALWAYS)
        url, env = (gateway.url + SAME_CATALOG, None) if is_rest else (f"warehouse:{s3.new_url()}", s3_env(gateway.url))
        scene, commit = Backup(tmp_path, url, kind, env), REST_COMMIT if is_rest else r"^PUT [^ ]*/_catalog/\d"
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, commit) as request:
                # With its refusal in the warehouse's log, the copy would not need to keep them.
                gateway.on(REFUSAL, deny, ALWAYS)
                its_url = read_only.url + SAME_CATALOG if is_refused else None
                with scene.restored(int(is_refused), its_url, may_defer=True) as client:
                    is_refused or client.cancel("w")
                    status = client.wait_ended("w")
                    assert status["state"] == ("failed" if is_rest else "cancelled")
                    assert is_refused or not is_rest or status["error"]["code"] == "COMMIT_UNKNOWN"
                assert request.forward().status == 200
            assert real.client().wait_ended("w")["state"] == "complete"
            assert len(scene.query(real.client(), "SELECT v FROM t WHERE v <> 'first'")) == 3


@pytest.mark.parametrize("may_rename", [True, False])
def test_the_second_history_to_create_a_table_leaves_it_its_files(may_rename, iceberg_rest, tmp_path):
    """Both have made it under a private name, and from the same files."""
    with Gateway(iceberg_rest.url) as gateway, Gateway(iceberg_rest.url) as second:
        scene = Backup(tmp_path, gateway.url + SAME_CATALOG, "create")

        def let_the_original_finish(request: Request) -> Answer:
            real.coordinators[0].thaw()
            real.client().wait_ended("w")
            return request.forward()

        with scene.cluster("real") as real, held_up(real, 1, gateway, REST_COMMIT):
            scene.back_up()
            second.on(REST_COMMIT, let_the_original_finish)
            if not may_rename:
                second.on("^POST .*/rename ", forbid, ALWAYS)
            with scene.restored(0, second.url + SAME_CATALOG, may_defer=not may_rename) as client:
                state = client.wait_ended("w")["state"]
        collect_after_the_leases(scene, iceberg_rest)
        assert len(scene.run("TABLE t")) == 3
        assert state == "complete" or not may_rename


@pytest.mark.parametrize("kind", WRITES)
def test_the_original_commits_no_file_that_a_copy_is_deleting(kind, s3, tmp_path):
    with Gateway(s3.endpoint) as gateway:
        scene = Backup(tmp_path, f"warehouse:{(root := s3.new_url())}", kind, s3_env(gateway.url))
        gateway.on(REFUSAL, deny, ALWAYS)
        with scene.cluster("real") as real, scene.cluster("backup") as copy, contextlib.ExitStack() as deleting:
            with held_up(real, 1, gateway, "^PUT [^ ]*/metadata/manifest-"):
                deletion = deleting.enter_context(held_up(copy, 0, gateway, r"(?s)^(POST|DELETE) .*_\d+\.parquet"))
            status = real.client().wait_ended("w")
            assert (status.get("error") or {}).get("code") == "COMMIT_CONFLICT"
            deletion.forward(), deleting.close()

            def data_files() -> list[dict]:
                found = s3.client.list_objects_v2(Bucket=BUCKET, Prefix=root.rsplit("/", 1)[1])["Contents"]
                return [file for file in found if "/data/" in file["Key"] and not file["Key"].endswith("/")]

            wait_until(lambda: len(data_files()) == int(kind == "insert"), "the files and the markers to go")


def test_a_copy_of_a_prepared_write_keeps_the_files_that_the_original_is_committing(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, REST_COMMIT):
                scene.back_up()
                gateway.on(REST_COMMIT, lambda it: it.forward() if b'"fence"' in it.body else forbid(it), ALWAYS)
                with scene.cluster("backup") as copy:
                    copy.add_coordinator(sweep_seconds=3600)
                    assert copy.client().wait_ended("w")["state"] == "failed"
                gateway.clear()
                kept = freeze_at(real, gateway, REST_COMMIT)
            wait_until(lambda: kept, "the next try")
            with scene.restored(0, may_defer=True):
                pass
            assert kept[0].forward().status == 200
            real.coordinators[0].thaw()
            assert real.client().wait_ended("w")["state"] == "complete"
            assert len(scene.query(real.client(), "TABLE t")) == 4
        collect_after_the_leases(scene, iceberg_rest)
        assert len(scene.run("TABLE t")) == 4


@pytest.mark.parametrize("copied", ["running", "prepared"])
def test_a_copy_that_is_refused_a_new_table_does_not_purge_the_originals(copied, iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway, Gateway(iceberg_rest.url) as second:
        scene = Backup(tmp_path, gateway.url + SAME_CATALOG, "create")
        second.on(PUBLISH, forbid, ALWAYS)
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, PUBLISH):
                if copied == "prepared":
                    scene.back_up()
                with scene.restored(1, second.url + SAME_CATALOG, may_defer=True) as client:
                    # A copy that has not prepared the write cannot explain the metadata in its folder.
                    code = "PERMISSION_DENIED" if copied == "prepared" else "COMMIT_UNKNOWN"
                    assert client.wait_ended("w")["error"]["code"] == code
            assert real.client().wait_ended("w")["state"] == "complete"
            assert len(scene.query(real.client(), "TABLE t")) == 3
        collect_after_the_leases(scene, iceberg_rest)
        assert len(scene.run("TABLE t")) == 3


def test_what_a_lease_has_kept_goes_when_it_ends_and_the_original_does_not_claim_it(iceberg_rest, tmp_path):
    """The copy's query has expired by then. The original comes back to find its private name empty."""
    with Gateway(iceberg_rest.url) as gateway:
        scene, catalog = Backup(tmp_path, gateway.url, "create"), iceberg_rest.pyiceberg()
        folder = iceberg_rest.warehouse / scene.schema
        with scene.cluster("real") as real:
            kept = freeze_at(real, gateway, PUBLISH)
            real.start(1, 0).add_worker()
            wait_until(lambda: kept, "the last request")
            real.coordinators[0].kill()
        scene.back_up()
        gateway.on(PUBLISH, forbid, ALWAYS)
        with scene.cluster("backup") as copy:
            log = copy.add_coordinator(retention_seconds=2).process.log
            has_expired = lambda: copy.client().request("GET", "/v1/queries/w").status == 410  # noqa: E731
            wait_until(lambda: KEPT in log.read_text() and has_expired(), "the write to fail and expire")
            [parked] = [(it.name.removeprefix("t_"),) * 2 for it in folder.iterdir()]
            assert catalog.table_exists(parked) and matches(folder, "**/s*.parquet")
            age(matches(folder, "**/snap-*.avro"), hours=1)
            wait_until(lambda: not matches(copy.folder, "ledger/verdict/w.*"), "the write to be collected")
            assert not catalog.list_tables(scene.schema) and not matches(folder, "**/*.parquet")
            assert not catalog.namespace_exists(parked[0])
        gateway.clear()
        with scene.cluster("real") as real:
            assert real.start(1, 0).client().wait_ended("w")["error"]["code"] == "COMMIT_UNKNOWN"


def test_a_collector_that_is_refused_its_marker_deletes_nothing_until_it_has_one(new_cluster, s3):
    root, denied = s3.new_url(), []
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{root}", "sweep_seconds": 1}
        client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 1).client()
        client.query("CREATE TABLE local.default.t (n bigint)")
        bucket.on(r"^PUT \S*/_collecting", lambda it: denied.append(it) or deny(it), ALWAYS)
        bucket.on(REFUSAL, deny, ALWAYS)
        bucket.on(r"^PUT \S*/data/\w+/s", lambda it: (it.forward(), client.cancel("w"))[0])
        client.submit("INSERT INTO local.default.t VALUES 1", id="w")
        has_files = lambda: any(key.endswith(".parquet") for key in s3.objects(root))  # noqa: E731
        wait_until(lambda: len(denied) >= 2 or (denied and not has_files()), "two sweeps")
        assert has_files()
        bucket.clear()
        wait_until(lambda: not has_files(), "the file to go")


@pytest.mark.parametrize("is_made", [False, True])
def test_a_declared_restore_collects_what_no_table_names_once_the_original_has_had_its_time(is_made, tmp_path):
    scene = (Scene if is_made else Backup)(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    (note,), (data,) = matches(tmp_path, "backup/store/writes/w/*"), matches(tmp_path, "warehouse/*/*/data")
    (data / note.name).mkdir(exist_ok=True)
    (loser := data / note.name / "s9-t9-e9-a9_0.parquet").touch()
    scene.adopt_copy()
    with scene.cluster("backup") as copy:
        log = copy.start(1, 1).coordinators[0].process.log
        wait_until(lambda: KEPT in log.read_text(), "the collector")
        assert loser.exists()
        age([note], hours=13)
        wait_until(lambda: not matches(copy.folder, "ledger/verdict/w.*"), "the write to be collected")
        assert not loser.exists()
        assert len(scene.query(copy.client(), "TABLE t")) == (4 if is_made else 1)


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_lease_lasts_for_as_long_as_the_table_would_take_the_commit(is_overtaken, iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Backup(tmp_path, gateway.url, "insert")
        folder, name = iceberg_rest.warehouse / scene.schema, (scene.schema, "t")
        (note,) = matches(tmp_path, "backup/store/writes/w/*")
        with scene.cluster("real") as real, held_up(real, 1, gateway, REST_COMMIT) as late:
            age(matches(folder, "**/snap-*.avro"), hours=2)
            if is_overtaken:
                table = iceberg_rest.pyiceberg().load_table(name)
                table.append(table.scan().to_arrow())
            with scene.restored(workers=0, may_defer=not is_overtaken) as clone:
                wait_until(lambda: clone.status("w")["stats"]["takeovers"], "the takeover")
                assert clone.cancel("w")["error"]["code"] == "COMMIT_UNKNOWN"
            has_files = bool(matches(folder, f"**/{note.name}/s*.parquet"))
            assert (late.forward().status, has_files) == ((409, False) if is_overtaken else (200, True))


@pytest.mark.parametrize("may_refuse", [True, False])
def test_a_new_table_that_arrives_after_its_lease_names_no_file_that_a_clone_has_deleted(may_refuse, s3, tmp_path):
    def two_hours_on(request: Request) -> Answer:
        answer = request.forward()
        later = formatdate(time.time() + 7200, usegmt=True)
        answer.headers = [(name, later if name == "Last-Modified" else value) for name, value in answer.headers]
        return answer

    with Gateway(s3.endpoint) as gateway:
        scene = Backup(tmp_path, f"warehouse:{(root := s3.new_url())}", "create", s3_env(gateway.url))
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, r"^PUT [^ ]*/_catalog/\d") as late:
                gateway.on(r"^HEAD \S*/_clock", two_hours_on, ALWAYS)
                if not may_refuse:
                    gateway.on(REFUSAL, deny, ALWAYS)
                with scene.restored(workers=0, may_defer=not may_refuse) as clone:
                    assert take_over_and_cancel(clone) == "cancelled"
                has_files = any("/data/" in key and key.endswith(".parquet") for key in s3.objects(root))
                assert (late.forward().status, has_files) == ((412, False) if may_refuse else (200, True))
            status = real.client().wait_ended("w")
            if may_refuse:
                assert (status["error"]["code"], scene.query(real.client(), "SHOW TABLES")) == ("COMMIT_CONFLICT", [])
            else:
                assert (status["state"], len(scene.query(real.client(), "TABLE t"))) == ("complete", 3)


def take_over_and_cancel(client: Client) -> str:
    """The final state of the write `w`. Before its takeover, a cancel would give the catalog only seconds to answer."""
    wait_until(lambda: client.status("w")["stats"]["takeovers"], "the takeover")
    client.cancel("w")
    return client.wait_ended("w")["state"]


@pytest.mark.parametrize("ending", ["a cancel", "a limit"])
def test_a_write_that_a_clone_has_ended_is_not_made_by_the_original(ending, tmp_path):
    scene = Backup(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("backup") as clone:
        if ending == "a cancel":
            clone.add_coordinator(sweep_seconds=3600)
            assert take_over_and_cancel(clone.client()) == "cancelled"
        else:
            clone.add_coordinator(stall_seconds=1)
            assert clone.client().wait_ended("w")["state"] == "failed"
            for key in "live/w", "verdict/w.*":
                wait_until(lambda key=key: not matches(clone.folder / "ledger", key), "a sweep")
    with scene.cluster("real") as real:
        client = real.start(1, 1).client()
        assert client.wait_ended("w")["error"]["code"] == "COMMIT_CONFLICT"
        assert scene.query(client, "TABLE t") == [("first",)]


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("original", ["runs", "restarts"])
def test_nor_is_one_that_a_clone_has_cancelled_through_rest(kind, original, iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url, "insert")
    with scene.cluster("real") as real:
        client = real.start(1, 0).client()
        client.cancel("w")
        client.submit(WRITES[kind].replace("TABLE t", "TABLE u"), id="own", catalog="lake", schema=scene.schema)
        real.coordinators[0].freeze(), scene.back_up(), real.coordinators[0].thaw()
        with scene.cluster("backup") as clone:
            clone.add_coordinator(sweep_seconds=3600)
            assert clone.client().cancel("own")["state"] == "cancelled"
            wait_until(lambda: not matches(iceberg_rest.warehouse / scene.schema, "**/_pending*"), "no ticket")
        if original == "restarts":
            real.coordinators[0].kill(), real.add_coordinator()
        client = real.start(0, 1).client()
        assert client.wait_ended("own")["error"]["code"] == f"COMMIT_{'CONFLICT' if original == 'runs' else 'UNKNOWN'}"
        assert (scene.query(client, "TABLE t"), scene.query(client, "SHOW TABLES")) == ([("first",)], [("t",)])


def test_a_write_that_the_original_has_cancelled_is_not_made_by_a_clone(tmp_path):
    scene = Backup(tmp_path, f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("real") as real:
        real.add_coordinator()
        real.client().submit(WRITES["insert"], id="own", catalog="lake", schema=scene.schema)
        real.coordinators[0].freeze(), scene.back_up(), real.coordinators[0].thaw()
        assert real.client().cancel("own")["state"] == "cancelled"
        # A cancel gives the warehouse only a second, and then leaves the refusal to a sweep.
        records = tmp_path / "warehouse/_catalog"
        wait_until(lambda: any('"own"' in it.read_text() for it in records.glob("*.json")), "the refusal")
    with scene.cluster("backup") as clone:
        client = clone.start(1, 1).client()
        assert client.wait_ended("own")["error"]["code"] == "COMMIT_CONFLICT"


@pytest.mark.parametrize("is_rest", [False, True])
def test_a_clone_does_not_cancel_a_write_that_the_original_has_made_since_the_takeover(is_rest, iceberg_rest, tmp_path):
    scene = Backup(tmp_path, iceberg_rest.url if is_rest else f"warehouse:{tmp_path}/warehouse", "insert")
    with scene.cluster("backup") as clone, scene.cluster("real") as real:
        client = clone.start(1, 0).client()
        wait_until(lambda: client.status("w")["stats"]["takeovers"], "the takeover")
        assert real.start(1, 1).client().wait_ended("w")["state"] == "complete"
        assert take_over_and_cancel(client) == "complete"
        assert client.result("w").rows == [(3,)]


def test_the_refusals_of_many_cancelled_writes_do_not_race_each_other(new_cluster, s3):
    with Gateway(s3.endpoint) as bucket, ThreadPoolExecutor(16) as pool:
        settings = {"catalog": f"local=warehouse:{(root := s3.new_url())}", "sweep_seconds": 1}
        client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 0).client()
        client.query("CREATE TABLE local.default.t (n bigint)")
        writes, offers = [client.submit("INSERT INTO local.default.t VALUES 1")["id"] for _ in range(16)], []
        bucket.on(REFUSAL, lambda it: offers.append(it) or it.forward(), ALWAYS)
        assert {status["state"] for status in pool.map(client.cancel, writes)} == {"cancelled"}
        wait_until(lambda: f"{2 + len(writes):020}.json" in s3.objects(f"{root}/_catalog"), "a record for each")
        # A cancel that runs out of time may give up an offer in the middle.
        assert len(offers) <= 2 * len(writes)


def test_an_inherited_write_has_ended_before_its_refusal_is_recorded(new_cluster, s3):
    """Otherwise its own owner could meet the refusal."""
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"local=warehouse:{s3.new_url()}", "sweep_seconds": 1}
        cluster = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 0)
        cluster.client().query("CREATE TABLE local.default.t (n bigint)")
        cluster.client().submit("INSERT INTO local.default.t VALUES 1", id="w")
        cluster.coordinators[0].kill()
        client, states = Client([cluster.add_coordinator().url]), []
        bucket.on(REFUSAL, lambda it: states.append(client.status("w")["state"]) or it.forward(), ALWAYS)
        assert take_over_and_cancel(client) == "cancelled"
        assert set(wait_until(lambda: states, "the refusal")) == {"cancelled"}
