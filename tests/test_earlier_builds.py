"""This build opens what earlier builds have stored: their tables, views, ended queries and writes in flight.

The archives in earlier_builds/ stand for users' data. If this test fails, mend the build: never make an archive again
with a later binary. `python -m harness.earlier_builds` adds those of a new release.
"""

import contextlib
import shutil
from collections import Counter

import pytest

from harness import Client, Cluster, QueryFailed, paths, wait_until
from harness.earlier_builds import (
    ARCHIVES,
    FOLDER,
    changed_tables,
    exclusive_folder,
    json_pages,
    json_rows,
    start,
    unpack,
)
from harness.services.etcd import Etcd
from harness.services.iceberg_rest import IcebergRest
from harness.services.s3 import S3
from tests.faults.test_mistakes import refused

# All cases need the same folder, so more processes would only wait for its lock.
pytestmark = pytest.mark.xdist_group("earlier-builds")

RELEASES = ["6e38e5b", "30fea0d4", "8a86cb85", "e79e07d1"]
# Their ledgers have no archive, and their coordinators must be gone.
BELOW_THE_FLOOR = RELEASES[:2]
SETTINGS = {"retention_seconds": 50 * 365 * 86_400, "version_wait_seconds": 1, "sweep_seconds": 1}


def ending(status: dict) -> dict:
    return {name: status[name] for name in ("id", "state", "owner", "pages", "acknowledged", "error")}


def check_ended_queries(client: Client, answers: dict) -> None:
    """Each has its status and pages, and a request that is sent again starts nothing."""
    for query in answers["ended"]:
        id = query["request"]["id"]
        assert ending(client.status(id)) == ending(query["status"])
        assert ending(client.submit(**query["request"])) == ending(query["status"])
        if query["pages"]:
            assert json_pages(client, id) == query["pages"], id
            assert [page.table.num_rows for page in client.pages(id)] == [len(it["rows"]) for it in query["pages"]]
    listed = {it["id"] for it in client.request("GET", "/v1/queries?limit=1000").json()["queries"]}
    assert listed >= {query["request"]["id"] for query in answers["ended"]}

    with pytest.raises(QueryFailed) as refusal:
        client.submit(**answers["expired"])
    assert refusal.value.http_status == client.request("GET", "/v1/queries/expired").status == 410


def check_writes_in_flight(client: Client, answers: dict) -> None:
    """Each ends, and its row is in the table once if it is complete, and otherwise not at all."""
    version = client.nodes()[client.request("GET", "/v1/health").json()["id"]]["engine_version"]
    # Another engine version cannot carry a write on. It can only find that the warehouse has applied it.
    complete = ["applied", "prepared", "running"] if version == answers["engine_version"] else ["applied"]
    for request in answers["in_flight"]:
        status = client.wait_ended(client.submit(**request)["id"])
        if request["id"] in complete:
            assert client.result(request["id"]).rows == [(1,)]
        else:
            assert status["state"] == "failed", status
            assert (status["error"]["code"], status["error"]["retryable"]) == ("VERSION_GONE", True)
    assert json_rows(client, "SELECT query FROM in_flight ORDER BY 1") == [[id] for id in complete]


def check_rows(client: Client, answers: dict) -> None:
    """Tables and views give the same rows. Only the estimate from a stored `qdigest` may move, within its accuracy."""
    for sql, rows in answers["rows"].items():
        if "value_at_quantile" in sql:
            # The accuracy is a hundredth of the ranks, and the values are spread evenly over 2,010.
            assert dict(json_rows(client, sql)) == pytest.approx(dict(rows), abs=20), sql
        else:
            assert json_rows(client, sql) == rows, sql


def contents(client: Client, table: str, catalog: str = "local") -> Counter:
    return Counter(map(repr, json_rows(client, f"SELECT * FROM {table}", catalog)))


def retired_keys(etcd: Etcd | None) -> list[str]:
    keys = etcd.list_keys() if etcd else map(str, FOLDER.glob("ledger/*/*"))
    tables = {"ended", "ack", "history", "user-history", "audit", "graves", "user-graves"}
    return [key for key in keys if key.split("/")[-2] in tables]


@pytest.mark.parametrize("ledger", ["folder", "etcd"])
@pytest.mark.parametrize("release", RELEASES)
def test_what_an_earlier_build_has_stored_opens_whole(release, ledger, tmp_path):
    with exclusive_folder(), contextlib.ExitStack() as stack:
        stack.callback(shutil.copytree, FOLDER, tmp_path / "dir")  # Keeps the nodes' logs.
        etcd = stack.enter_context(Etcd(tmp_path, members=1)) if ledger == "etcd" else None
        answers = unpack(ARCHIVES / f"{release}-{ledger}.tar.xz", etcd)
        stopped = Cluster(FOLDER, FOLDER / "tables", ledger=etcd and f"{etcd.url}/upgrade")
        if release in BELOW_THE_FLOOR:
            refused(stopped, "0.2 or earlier.*`holdfast adopt --ledger .* --move`")
        # Keys that were put into another etcd have moved.
        if release in BELOW_THE_FLOOR or etcd:
            stopped.adopt(move=True)

        with start(paths.BINARY, etcd, coordinators=2, **SETTINGS) as up:
            client = up.client()
            check_ended_queries(client, answers)
            check_writes_in_flight(client, answers)
            check_rows(client, answers)
            before = {table: contents(client, table) for table in answers["tables"]}
            for table, rows in before.items():
                assert json_rows(client, f"INSERT INTO {table} SELECT * FROM {table}") == [[rows.total()]]
            (stray := FOLDER / "store/pages/read-0/s9-t9-e1-a9").write_text("a page that no log names")
            wait_until(lambda: not stray.exists(), "the collector to sweep the old pages")
            wait_until(lambda: not retired_keys(etcd), "every ended query to move to the archive")

        # The last start reads whatever the others have migrated, and misses whatever they have wrongly collected.
        with start(paths.BINARY, etcd, coordinators=1, **SETTINGS) as up:
            client = up.client()
            check_ended_queries(client, answers)
            check_writes_in_flight(client, answers)
            for table, rows in before.items():
                assert contents(client, table) == rows + rows, table


def check_changed_tables_in_flight(client: Client, answers: dict) -> None:
    """The commit that REST has made is found. Each `DELETE` takes effect if and only if it is complete."""
    states = {sent["id"]: client.wait_ended(client.submit(**sent)["id"]) for sent in answers["in_flight"]}
    assert client.result("applied").rows == [(1,)]
    for catalog in changed_tables.CATALOGS:
        status = states[f"delete-{catalog}"]
        assert status["state"] == "complete" or status["error"]["code"] == "VERSION_GONE", status
        expected = [["applied"]] * (catalog == "rest") + [["deleted"]] * (status["state"] != "complete") + [["stays"]]
        assert json_rows(client, "SELECT query FROM in_flight ORDER BY 1", catalog) == expected
        assert changed_tables.answer(client, "TABLE dropped", catalog) == "TABLE_NOT_FOUND"


@pytest.mark.parametrize("release", RELEASES[3:])
def test_the_tables_that_an_earlier_build_has_changed_open_whole(release, tmp_path):
    with exclusive_folder(), contextlib.ExitStack() as stack:
        stack.callback(shutil.copytree, FOLDER, tmp_path / "dir")
        answers = unpack(ARCHIVES / f"{release}-changed.tar.xz", None)
        s3, rest = stack.enter_context(S3(tmp_path / "s3")), stack.enter_context(IcebergRest(FOLDER / "rest"))
        s3.upload(changed_tables.OBJECTS, changed_tables.PREFIX)
        tables = [(table, catalog) for table in answers["tables"] for catalog in changed_tables.CATALOGS]

        with changed_tables.start(paths.BINARY, s3, rest.url, coordinators=1, **SETTINGS) as (_, root, bob):
            check_changed_tables_in_flight(root, answers)
            for client, rows in ((bob, answers["rows_of_bob"]), (root, answers["rows"])):
                for catalog, expected in rows.items():
                    assert {sql: changed_tables.answer(client, sql, catalog) for sql in expected} == expected
            before = {it: contents(root, *it) for it in tables}
            # These read the earlier build's deletes, and then delete all files that they take for garbage.
            for table, catalog in tables:
                for sql in (
                    f"UPDATE {table} SET id = id WHERE id = 1",
                    f"ALTER TABLE {table} EXECUTE optimize",
                    f"ALTER TABLE {table} EXECUTE expire_snapshots(retention_threshold => '0s')",
                ):
                    json_rows(root, sql, catalog)

        with changed_tables.start(paths.BINARY, s3, rest.url, coordinators=1, **SETTINGS) as (_, root, bob):
            assert {it: contents(root, *it) for it in tables} == before
            for catalog, expected in answers["rows_of_bob"].items():
                assert {sql: changed_tables.answer(bob, sql, catalog) for sql in expected} == expected
