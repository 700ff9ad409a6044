"""A warehouse is the witness of a REST catalog's statements, for a ledger that has been restored or cloned."""

import shutil
from pathlib import Path

import pytest

from harness import QueryFailed, wait_until
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS
from tests.faults.test_restored_writes import Backup

# Each statement, and one that then makes it seem not to have run.
UNDONE = {
    "DROP TABLE t": "CREATE TABLE t AS SELECT 'second' AS v",
    "DROP TABLE IF EXISTS later": "CREATE TABLE later (n int)",
    "CREATE VIEW v AS SELECT 1 AS n": "DROP VIEW v",
    "ALTER TABLE t RENAME TO u": "ALTER TABLE u RENAME TO t",
    "CREATE TABLE gone AS SELECT * FROM (VALUES 1, 2) AS v (n)": "DROP TABLE gone",
}


def witnessed(folder: Path, url: str, witness: str = "", env: dict[str, str] | None = None) -> Backup:
    """The table `t` has one row, and nothing is running in the backup."""
    scene = Backup(folder, url, "insert", env, witness or f"warehouse:{folder}/witness")
    with scene.cluster("real") as real:
        real.start(1, 0).client().cancel("w")
    scene.back_up()
    return scene


def back_up_while_committing(scene: Backup, gateway: Gateway, sql: str, id: str) -> None:
    """The catalog has taken no request of the statement."""
    with scene.cluster("real") as real:
        client, offers = real.start(1, 1).client(), []
        gateway.on("^POST ", lambda it: offers.append(it) or Answer(503), ALWAYS)
        client.submit(sql, id=id, catalog="lake", schema=scene.schema)
        wait_until(lambda: offers, "the first request")
    gateway.clear()
    scene.back_up()


def test_no_statement_that_the_backup_lacks_is_made_again(iceberg_rest, tmp_path):
    scene = witnessed(tmp_path, iceberg_rest.url)
    session = {"catalog": "lake", "schema": scene.schema}
    with scene.cluster("real") as real:
        client, counts = real.start(1, 1).client(), []
        for number, (sql, undoing) in enumerate(UNDONE.items()):
            counts.append(client.query(sql, id=f"q{number}", **session).rows)
            scene.query(client, undoing)
    scene.adopt_copy()
    with scene.cluster("backup") as restored:
        client = restored.start(1, 1).client()
        assert [client.query(sql, id=f"q{number}", **session).rows for number, sql in enumerate(UNDONE)] == counts
        assert scene.query(client, "SHOW TABLES") == [("later",), ("t",)]
        assert scene.query(client, "TABLE t") == [("second",)]


def test_the_repeat_of_a_statement_whose_end_nobody_has_seen_is_refused(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = witnessed(tmp_path, gateway.url)
        shutil.copytree(tmp_path / "backup", tmp_path / "earlier")
        back_up_while_committing(scene, gateway, "DROP TABLE t", "drop")
        scene.cluster("earlier").adopt()
        with scene.cluster("earlier") as restored:
            client = restored.start(1, 1).client()
            with pytest.raises(QueryFailed, match=r"COMMIT_UNKNOWN.*new id"):
                client.query("DROP TABLE t", id="drop", catalog="lake", schema=scene.schema)
            assert scene.query(client, "TABLE t") == [("first",)]


@pytest.mark.parametrize("since", ["undone", "nothing"])
def test_a_restored_ledger_does_not_create_a_view_again_that_has_been_dropped(since, iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = witnessed(tmp_path, gateway.url)
        back_up_while_committing(scene, gateway, "CREATE VIEW v AS SELECT 1 AS n", "view")
        if since == "undone":
            with scene.cluster("real") as real:
                assert real.start(1, 1).client().wait_ended("view")["state"] == "complete"
                scene.query(real.client(), "DROP VIEW v")
        with scene.cluster("backup") as restored:
            client = restored.start(1, 1).client()
            assert client.wait_ended("view")["state"] == "complete"
            assert scene.query(client, "SHOW TABLES") == ([("t",)] if since == "undone" else [("t",), ("v",)])


def test_nor_one_that_has_failed_since(iceberg_rest, tmp_path):
    with Gateway(iceberg_rest.url) as gateway:
        scene = witnessed(tmp_path, gateway.url)
        back_up_while_committing(scene, gateway, "CREATE VIEW v AS SELECT 1 AS n", "view")
        scene.run("CREATE VIEW v AS SELECT 2 AS n")
        with scene.cluster("real") as real:
            assert real.start(1, 1).client().wait_ended("view")["error"]["code"] == "ALREADY_EXISTS"
            given_up = lambda: sum("GivenUp" in it.read_text() for it in tmp_path.glob("witness/_requests/*.json"))  # noqa: E731
            wait_until(lambda: given_up() == 2, "a sweep")
            scene.query(real.client(), "DROP VIEW v")
        with scene.cluster("backup") as restored:
            client = restored.start(1, 1).client()
            assert client.wait_ended("view")["state"] == "failed"
            assert scene.query(client, "SHOW TABLES") == [("t",)]


def test_a_statement_takes_three_requests_of_the_witness_and_goes_on_without_it(iceberg_rest, s3, tmp_path):
    with Gateway(s3.endpoint) as bucket:
        scene = witnessed(tmp_path, iceberg_rest.url, f"warehouse:{s3.new_url()}", s3_env(bucket.url))
        with scene.cluster("real") as real:
            real.add_coordinator(sweep_seconds=3600)
            client, before = real.start(0, 1).client(), len(bucket.seen)
            scene.query(client, "INSERT INTO t VALUES 'second'")
            requests = [it for it in list(bucket.seen)[before:] if "/_requests/" in it.path]
            # A request that is late is sent again, with the same signature.
            copies, requests = requests, list({it.signature: it for it in requests}.values())
            assert len(copies) - len(requests) <= real.coordinators[0].store_hedges()
            assert [it.method for it in requests if it.path == requests[-1].path] == ["GET", "PUT", "PUT"]

            bucket.on(".", lambda _: Answer(503), ALWAYS)
            scene.query(client, "INSERT INTO t VALUES 'third'"), scene.query(client, "ALTER TABLE t RENAME TO u")
            assert len(scene.query(client, "TABLE u")) == 3


def test_nothing_is_written_where_a_witness_is_not_mounted(iceberg_rest, tmp_path):
    scene = witnessed(tmp_path, iceberg_rest.url)
    (tmp_path / "witness").rename(tmp_path / "disk"), (tmp_path / "witness").mkdir()
    scene.run("INSERT INTO t VALUES 'second'")
    assert not list((tmp_path / "witness").iterdir())
