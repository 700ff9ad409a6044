"""A restore keeps all that its backup has, and takes nothing from what happened after the backup."""

import functools
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.known_issues import Submission
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.system.wire import answers
from harness.workloads.lake import ALWAYS
from tests.faults.test_archive import set_ledgers_clock, wait_until_archived
from tests.faults.test_mistakes import kill_all, restore

PARTS = ("ledger", "store")


def stop_and_back_up(cluster: Cluster, backup: Path) -> None:
    kill_all(cluster)
    for part in PARTS:
        shutil.copytree(cluster.folder / part, backup / part)


def restore_and_adopt(cluster: Cluster, backup: Path) -> None:
    for part in PARTS:
        restore(backup / part, cluster.folder / part)
    cluster.adopt()


def port_of(url: str) -> int:
    return int(url.rpartition(":")[2])


def test_a_query_that_is_sent_again_takes_no_output_of_its_first_run(new_cluster, tables, write_table, tmp_path):
    sql, backup = "SELECT run, count(*) FROM parcels WHERE n >= 0 GROUP BY run", tmp_path / "backup"
    write_table("parcels", "SELECT 1 AS run, range AS n FROM range(400000)", 20_000)
    settings = {"split_bytes": "64KiB", "single_task_bytes": 0, "durability": "write-through", "reuse": "off"}
    cluster = new_cluster(tables, coordinator=settings).start(1, 0)
    stop_and_back_up(cluster, backup)
    # No sweep falls due, so the store keeps the outputs that a copy made during the run would have.
    for duty in ("outputs", "late-outputs"):
        (cluster.folder / f"ledger/cluster/swept.{duty}").write_bytes((2**60).to_bytes(8))
    client = cluster.start(1, 1).client()
    assert client.query(sql, id="report").rows == [(1, 400000)]
    kill_all(cluster)
    shutil.copytree(cluster.folder / "store/outputs/report", backup / "store/outputs/report")
    restore_and_adopt(cluster, backup)
    shutil.rmtree(tables / "parcels")
    write_table("parcels", "SELECT 2 AS run, range AS n FROM range(400000)", 20_000)

    owner = cluster.add_coordinator()
    client.submit(sql, id="report")
    owner.kill()
    cluster.start(1, 1)

    assert client.result("report").rows == [(2, 400000)]
    assert client.status("report")["stats"]["takeovers"] == 1


def test_a_worker_that_outlives_a_restore_exits_and_the_backups_live_query_carries_on(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 0)
    client = cluster.client()
    client.submit("SELECT 6", id="live")
    stop_and_back_up(cluster, tmp_path / "backup")
    [coordinator], [worker] = cluster.start(1, 1).coordinators, cluster.workers
    assert client.result("live").rows == [(6,)]
    coordinator.kill()
    restore_and_adopt(cluster, tmp_path / "backup")

    cluster.add_coordinator(port=port_of(coordinator.url))

    wait_until(lambda: not worker.alive or answers(worker.url, "/v1/linked"), "the worker to meet the coordinator")
    assert not worker.alive and "start it again" in worker.process.tail()
    assert cluster.start(0, 1).client().result("live").rows == [(6,)]


def test_a_worker_that_outlives_a_move_of_the_store_is_not_let_in_while_its_old_store_is_down(new_cluster, tables, s3):
    with Gateway(s3.endpoint) as gateway:
        old = new_cluster(tables, store=s3.new_url(), env=s3.env, worker_env=s3_env(gateway.url)).start(1, 1)
        [coordinator], [worker] = old.coordinators, old.workers
        coordinator.kill()
        new = new_cluster(tables, ledger=old.ledger, store=s3.new_url(), env=s3.env)
        (bucket, source), (_, target) = (it.store.removeprefix("s3://").split("/", 1) for it in (old, new))
        for name in s3.objects(old.store):
            body = s3.client.get_object(Bucket=bucket, Key=f"{source}/{name}")["Body"].read()
            s3.client.put_object(Bucket=bucket, Key=f"{target}/{name}", Body=body)
        gateway.on(r"^GET \S*sequences", lambda _: Answer(403), ALWAYS)

        new.adopt(move=True).add_coordinator(port=port_of(coordinator.url))

        wait_until(
            lambda: "cannot check" in worker.process.tail() or answers(worker.url, "/v1/linked"), "a try to link"
        )
        assert not answers(worker.url, "/v1/linked")


def test_a_forgotten_id_keeps_no_acknowledgement(new_cluster, tables, tmp_path):
    sql = "SELECT n FROM UNNEST(sequence(1, 10)) AS t(n)"
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 0)
    stop_and_back_up(cluster, tmp_path / "backup")
    client = cluster.start(1, 1).client()
    client.wait_ended(client.submit(sql, id="export", page_rows=1)["id"])
    wait_until_archived(cluster)
    kill_all(cluster)
    cluster.add_coordinator(sweep_seconds=3600)
    client.acknowledge("export", 5)
    kill_all(cluster)

    restore(tmp_path / "backup/store", cluster.folder / "store")
    cluster.adopt().start(1, 1)

    assert client.request("GET", "/v1/queries/export").status == 404
    assert client.wait_ended(client.submit(sql, id="export", page_rows=1)["id"])["acknowledged"] is None


@pytest.mark.parametrize("lacks", ["runs", "runs results"])
def test_a_backup_that_has_missed_every_run_and_manifest_keeps_its_ids_and_its_history(lacks, new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 1)
    client, ids = cluster.client(), [f"early-{n}" for n in range(6)]
    count = "SELECT count(*) FROM system.runtime.history WHERE query_id LIKE 'early-%'"
    for some in (ids[:3], ids):
        for id in some:
            client.query(f"SELECT '{id}'", id=id)
        wait_until(lambda some=some: client.query(count).rows == [(len(some),)], "the history", interval=0.5)
    wait_until_archived(cluster)
    kill_all(cluster)
    for folder in ["history/manifests", *(f"archive/{name}" for name in lacks.split())]:
        shutil.rmtree(cluster.folder / "store" / folder)

    cluster.adopt().start(1, 1)

    repeats = {client.request("PUT", f"/v1/queries/{id}", {"sql": f"SELECT '{id}'"}).status for id in ids}
    if lacks == "runs":
        assert repeats == {200} and [client.result(id).rows for id in ids] == [[(id,)] for id in ids]
    else:
        assert repeats == {503}
    assert client.query(count).rows == [(6,)]


def test_a_forgotten_write_by_trinos_protocol_is_neither_made_again_nor_called_cancelled(new_cluster, tmp_path):
    settings = {"catalog": f"w=warehouse:{tmp_path}/warehouse", "sweep_seconds": 1}
    cluster, backup = new_cluster(None, coordinator=settings).start(1, 1), tmp_path / "backup"
    client, headers = cluster.client(), {"X-Trino-User": "ada"}

    def follow(answer: dict) -> dict:
        while link := answer.get("nextUri"):
            answer = client.request("GET", "/" + link.split("/", 3)[3], headers=headers).json()
        return answer

    client.query("CREATE TABLE w.default.t (n bigint)")
    stop_and_back_up(cluster, backup)
    cluster.start(1, 1)
    polled, left = (
        client.request("POST", "/v1/statement", b"INSERT INTO w.default.t VALUES %d" % n, headers=headers).json()
        for n in (1, 2)
    )
    assert "error" not in follow(polled) | follow(left)
    kill_all(cluster)
    shutil.copytree(cluster.folder / "store/statements", backup / "store/statements")
    for path in backup.glob(f"store/statements/{left['id']}/*"):
        os.utime(path, (time.time() - 7200,) * 2)

    restore_and_adopt(cluster, backup)
    cluster.start(1, 1)

    assert follow(polled).get("error", {}).get("errorName") == "COMMIT_UNKNOWN"
    ending = f"SELECT error_code FROM system.runtime.history WHERE query_id = '{left['id']}'"
    assert wait_until(lambda: client.query(ending).rows, "its row", interval=0.5) == [("COMMIT_UNKNOWN",)]
    assert client.query("SELECT n FROM w.default.t ORDER BY n").rows == [(1,), (2,)]


@pytest.mark.parametrize("backup_has_it", [False, True])
def test_a_made_write_by_trinos_protocol_is_not_cancelled_after_a_restore(new_cluster, tmp_path, backup_has_it):
    cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/warehouse"}).start(1, 1)
    headers = {"X-Trino-User": "ada"}

    def hold(n: int) -> str:
        sql = b"INSERT INTO w.default.t VALUES %d" % n
        return cluster.client().request("POST", "/v1/statement", sql, headers=headers).json()["nextUri"]

    def ask(method: str, link: str):
        return cluster.client().request(method, "/" + link.split("/", 3)[3], headers=headers)

    cluster.client().query("CREATE TABLE w.default.t (n bigint)")
    # The second time, the write is sent to a cluster that has been restored before.
    for n in (1, 2):
        stop_and_back_up(cluster, backup := tmp_path / f"backup{n}")
        cluster.start(1, 1)
        link = first = hold(n)
        while link:
            link = ask("GET", link).json().get("nextUri")
        kill_all(cluster)
        if backup_has_it:
            shutil.copytree(cluster.folder / "store/statements", backup / "store/statements", dirs_exist_ok=True)
        restore_and_adopt(cluster, backup)
        cluster.start(1, 1)

        assert ask("DELETE", first).json()["error"]["code"] == "TOO_LATE_TO_CANCEL"
        assert ask("GET", first).json()["error"]["errorName"] == "COMMIT_UNKNOWN"
        assert ask("DELETE", unstarted := hold(9)).status == 204
        assert ask("GET", unstarted).json()["error"]["errorName"] == "USER_CANCELED"
    assert cluster.client().query("SELECT n FROM w.default.t ORDER BY n").rows == [(1,), (2,)]


def test_a_reader_by_trinos_protocol_gets_no_pages_of_two_timelines(new_cluster, tables, write_table, tmp_path):
    write_table("t", "SELECT range AS n FROM range(400000)", 5_000)
    cluster = new_cluster(tables, coordinator={"split_bytes": "16KiB", "single_task_bytes": 0}).start(1, 0)
    headers = {"X-Trino-User": "ada"}

    def documents(link: str):
        while link:
            yield (answer := cluster.client().request("GET", "/" + link.split("/", 3)[3], headers=headers).json())
            link = answer.get("nextUri")

    def numbers(link: str) -> list[int]:
        return [n for answer in documents(link) for [n] in answer.get("data", [])]

    first = cluster.client().request("POST", "/v1/statement", b"TABLE t", headers=headers).json()["nextUri"]
    stop_and_back_up(cluster, tmp_path / "backup")
    cluster.start(1, 2)
    second = next(answer for answer in documents(first) if answer.get("data"))["nextUri"]
    assert numbers(second)
    kill_all(cluster)
    restore_and_adopt(cluster, tmp_path / "backup")
    cluster.start(1, 2)

    (refusal,) = documents(second)
    assert refusal["error"]["errorName"] == "OUTPUT_LOST" and "data" not in refusal
    assert sorted(numbers(first)) == list(range(400_000))


def test_an_old_ledger_loses_the_logs_of_queries_that_the_archive_has(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 0)
    for query in ("cancelled", "live"):
        cluster.client().submit("SELECT value FROM range(1)", id=query)
    stop_and_back_up(cluster, tmp_path / "backup")
    assert cluster.start(1, 0).client().cancel("cancelled")["state"] == "cancelled"
    keys = [cluster.folder / "ledger" / table / "cancelled" for table in ("live", "ended")]
    wait_until(lambda: not any(key.exists() for key in keys), "it to be archived")
    kill_all(cluster)
    restore(tmp_path / "backup/ledger", cluster.folder / "ledger")

    cluster.adopt(accept_loss=True)

    # A log would be believed whenever the archive is slow.
    assert [key.name for key in cluster.folder.glob("ledger/live/[a-z]*")] == ["live"]
    client = cluster.start(1, 1).client()
    assert (client.status("cancelled")["state"], client.result("live").rows) == ("cancelled", [(0,)])


def test_a_write_that_was_being_planned_in_the_backup_is_not_cancelled(new_cluster, s3, proxy, tmp_path):
    cluster = new_cluster(None, env=proxy.env, coordinator={"catalog": f"w=warehouse:{s3.new_url()}"}).start(1, 1)
    insert = "INSERT INTO w.default.t VALUES 1"
    cluster.client().query("CREATE TABLE w.default.t (n bigint)")
    proxy.hold("_catalog")
    submission = Submission(cluster.urls()[0], insert, id="load")
    wait_until(lambda: list(cluster.folder.glob("ledger/announced/load.*")), "its announcement")
    stop_and_back_up(cluster, tmp_path / "backup")
    assert submission.wait() == 0
    proxy.release()
    cluster.start(1, 1).client().query(insert, id="load")
    kill_all(cluster)
    restore_and_adopt(cluster, tmp_path / "backup")

    client = cluster.start(1, 1).client()
    assert client.request("DELETE", "/v1/queries/load").status == 404
    assert client.query("TABLE w.default.t").rows == [(1,)]


def test_adopting_again_finds_what_reached_the_store_after_the_first_time(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 1)
    cluster.client().query("SELECT 6", id="early")
    wait_until_archived(cluster)
    kill_all(cluster)
    (cluster.folder / "store/archive").rename(tmp_path / "late")
    cluster.adopt()
    (tmp_path / "late").rename(cluster.folder / "store/archive")

    assert cluster.adopt().start(1, 0).client().result("early").rows == [(6,)]


WRITES = {
    "CREATE TABLE t AS SELECT 1 AS n": 1,
    "TRUNCATE TABLE t": 0,
    "CREATE OR REPLACE TABLE t AS SELECT 2 AS n": 1,
    "DELETE FROM t WHERE n = 13": 0,
    "INSERT INTO t VALUES 3, 4": 2,
    "ALTER TABLE t EXECUTE optimize": 3,
    "UPDATE t SET n = n + 10": 3,
    "MERGE INTO t USING (VALUES 5) v(n) ON false WHEN NOT MATCHED THEN INSERT VALUES (v.n)": 1,
}


@pytest.mark.parametrize("kind", ["warehouse", "rest"])
def test_a_write_that_the_backup_lacks_is_not_made_again_under_its_id(kind, new_cluster, tmp_path, request):
    url = request.getfixturevalue("iceberg_rest").url if kind == "rest" else f"warehouse:{tmp_path}/warehouse"
    cluster = new_cluster(None, coordinator={"catalog": f"lake={url}"}).start(1, 1)
    query = functools.partial(cluster.client().query, catalog="lake", schema="repeats")
    query("CREATE SCHEMA repeats")
    stop_and_back_up(cluster, tmp_path / "backup")

    def send_all() -> list[tuple]:
        cluster.start(1, 1)
        assert {sql: query(sql, id=f"w{n}").rows[0][0] for n, sql in enumerate(WRITES)} == WRITES
        assert query("SELECT n FROM t ORDER BY n").rows == [(5,), (12,), (13,), (14,)]
        return query('SELECT snapshot_id FROM "t$snapshots" ORDER BY 1').rows

    snapshots = send_all()
    kill_all(cluster)
    restore_and_adopt(cluster, tmp_path / "backup")
    assert send_all() == snapshots


def test_an_id_that_was_freed_stays_free_for_a_write_when_ids_are_then_kept_for_longer(new_cluster, tmp_path):
    settings = {"catalog": f"w=warehouse:{tmp_path}/w", "retention_seconds": 60, "sweep_seconds": 1}
    cluster, sql = new_cluster(None, coordinator=settings | {"tombstone_days": 1}), "INSERT INTO w.default.t VALUES 1"
    client = cluster.start(1, 1).client()
    client.query("CREATE TABLE w.default.t (n int)")
    client.query(sql, id="monday")
    wait_until_archived(cluster)
    kill_all(cluster)
    set_ledgers_clock(cluster, minutes=48 * 60)
    cluster.start(1, 0)
    wait_until(lambda: client.request("GET", "/v1/queries/monday").status == 404, "the id to be free")
    kill_all(cluster)

    cluster.settings["coordinator"]["tombstone_days"] = 30
    cluster.start(1, 1).client().query(sql, id="monday")
    assert client.query("SELECT count(*) FROM w.default.t").rows == [(2,)]


def test_a_write_is_no_repeat_with_other_sql_on_another_ledger_or_once_its_id_is_free(new_cluster, tmp_path):
    settings = {"catalog": f"w=warehouse:{tmp_path}/warehouse", "retention_seconds": 60, "tombstone_days": 1}
    cluster, other = (new_cluster(None, coordinator=settings) for _ in range(2))
    cluster.start(1, 1).client().query("CREATE TABLE w.default.t (n int)")
    stop_and_back_up(cluster, backup := tmp_path / "backup")

    def insert(into: Cluster, value: int) -> list[int]:
        client = into.start(1, 1).client()
        client.query(f"INSERT INTO w.default.t VALUES {value}", id="load")
        rows = client.query("SELECT n FROM w.default.t ORDER BY n").rows
        kill_all(into)
        return [n for (n,) in rows]

    assert insert(cluster, 1) == [1]
    assert insert(other, 1) == [1, 1]
    restore_and_adopt(cluster, backup)
    assert insert(cluster, 2) == [1, 1, 2]
    restore_and_adopt(cluster, backup)
    set_ledgers_clock(cluster, minutes=25 * 60)
    assert insert(cluster, 1) == [1, 1, 1, 2]


def test_adopt_finds_the_queries_that_the_store_lacked_the_first_time(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 1)
    cluster.client().query("SELECT 6", id="old")
    wait_until_archived(cluster)
    kill_all(cluster)
    (archive := cluster.folder / "store/archive").rename(tmp_path / "late")
    cluster.adopt()
    shutil.copytree(tmp_path / "late", archive, dirs_exist_ok=True)

    assert cluster.adopt().start(1, 0).client().result("old").rows == [(6,)]


SWAP = {
    "CREATE SCHEMA staging": 0,
    "DROP TABLE IF EXISTS staging.next": 0,
    "CREATE TABLE staging.next AS SELECT 2 AS n": 1,
    "INSERT INTO staging.next VALUES 3, 4": 2,
    "CREATE TABLE staging.source AS SELECT 9 AS n": 1,
    "INSERT INTO staging.next TABLE staging.source": 1,
    "DROP TABLE staging.source": 0,
    "DELETE FROM staging.next WHERE n = 9": 1,
    "DROP TABLE t": 0,
    "ALTER TABLE staging.next RENAME TO default.t": 0,
    "CREATE VIEW v AS TABLE t": 0,
    "DROP VIEW v": 0,
    "CREATE TABLE staging.next AS SELECT 5 AS n": 1,
}


def test_no_statement_that_the_backup_lacks_is_made_again_in_a_warehouse(new_cluster, tmp_path):
    cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/warehouse"}).start(1, 1)
    query = functools.partial(cluster.client().query, catalog="w", schema="default")
    query("CREATE TABLE t AS SELECT 1 AS n")
    stop_and_back_up(cluster, tmp_path / "backup")

    def send_all() -> list[Path]:
        cluster.start(1, 1)
        assert {sql: query(sql, id=f"w{n}").rows[0][0] for n, sql in enumerate(SWAP)} == SWAP
        assert (sorted(query("TABLE t").rows), query("TABLE staging.next").rows) == ([(2,), (3,), (4,)], [(5,)])
        return sorted(tmp_path.glob("warehouse/_catalog/*.json"))

    records = send_all()
    kill_all(cluster)
    restore_and_adopt(cluster, tmp_path / "backup")
    assert send_all() == records


@pytest.mark.parametrize("first_run", ["refused", "never offered"])
def test_a_forgotten_statement_that_was_not_made_runs_when_it_is_sent_again(first_run, new_cluster, s3, tmp_path):
    with Gateway(s3.endpoint) as bucket:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
        cluster = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 1)
        query = functools.partial(cluster.client().query, catalog="w", schema="default")
        query("CREATE SCHEMA s"), query("CREATE VIEW s.v AS SELECT 1 AS n")
        stop_and_back_up(cluster, tmp_path / "backup")
        cluster.start(1, 1)
        if first_run == "never offered":
            bucket.on(r"^PUT \S*/_catalog/", lambda _: Answer(403, b"<Code>AccessDenied</Code>"), ALWAYS)
        assert cluster.client().wait_ended(cluster.client().submit("DROP SCHEMA w.s", id="w")["id"])["error"]
        bucket.clear()
        query("DROP VIEW s.v")
        kill_all(cluster)
        restore_and_adopt(cluster, tmp_path / "backup")
        cluster.start(1, 1).client().query("DROP SCHEMA w.s", id="w")
        assert ("s",) not in query("SHOW SCHEMAS").rows


def test_a_warehouse_whose_bucket_denies_the_index_of_requests_is_written(new_cluster, s3):
    with Gateway(s3.endpoint) as bucket:
        bucket.on(r"^\w+ \S*/_requests/", lambda _: Answer(403, b"<Code>AccessDenied</Code>"), ALWAYS)
        settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
        client = new_cluster(None, env=s3_env(bucket.url), coordinator=settings).start(1, 1).client()
        assert client.query("CREATE TABLE w.default.t AS SELECT 1 AS n").rows == [(1,)]
        assert {it.method for it in list(bucket.seen) if "/_requests/" in it.path} == {"GET", "PUT"}
