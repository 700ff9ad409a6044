"""Ended queries leave the ledger for the store, and keep every promise there."""

import secrets
import shutil
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, wait_until
from harness.services.etcd import Etcd
from harness.system.files import matches

TABLES_OF_QUERIES = {"live", "log", "owner", "ended", "ack", "history", "user-history", "audit"}


def set_ledgers_clock(cluster: Cluster, minutes: int) -> None:
    """For a ledger in a folder, while no coordinator runs. A number is the offset of its file's last byte."""
    (cluster.folder / "ledger/cluster/time").write_bytes(bytes(minutes * 60 + 1))


def wait_until_archived(cluster: Cluster, etcd: Etcd | None = None) -> None:
    def tables() -> set[str]:
        keys = etcd.list_keys(cluster.ledger) if etcd else matches(cluster.folder / "ledger", "*/*")
        return {Path(key).parent.name for key in keys}

    wait_until(lambda: "manifest" in (found := tables()) and not found & TABLES_OF_QUERIES, "the ledger to empty")


def test_a_new_coordinator_serves_archived_queries_and_runs_none_again(new_cluster, tpch, etcd, tmp_path):
    options = {"sweep_seconds": 1, "catalog": f"w=warehouse:{tmp_path / 'w'}"}
    cluster = new_cluster(tpch, ledger=etcd.new_url(), coordinator=options).start(1, 1)
    client = cluster.client()
    statements = {
        "create": "CREATE TABLE w.default.t AS SELECT 1 n",
        "insert": "INSERT INTO w.default.t VALUES 2",
        "small": "SELECT * FROM nation ORDER BY 1",
        "paged": "SELECT o_comment FROM orders WHERE o_orderkey < 20000 ORDER BY 1",
        "long": f"SELECT 1 -- {secrets.token_hex(50_000)}",
    }
    results = {id: client.query(sql, id=id).table for id, sql in statements.items()}
    statuses = {id: client.status(id) for id in statements}
    wait_until_archived(cluster, etcd)
    client.acknowledge("small", 0)
    statuses["small"]["acknowledged"] = 0
    wait_until_archived(cluster, etcd)
    cluster.coordinators[0].kill()

    client = Client([cluster.add_coordinator().url])
    for id, sql in statements.items():
        assert client.submit(sql, id=id) == client.cancel(id) == statuses[id]
        assert client.result(id).table == results[id]
    with pytest.raises(QueryFailed, match="409 ID_CONFLICT"):
        client.submit("SELECT 2", id="insert")
    assert client.request("GET", "/v1/queries/small/profile").json()["stages"]
    assert [it["id"] for it in client.request("GET", "/v1/queries").json()["queries"]] == list(statements)[::-1]
    cluster.add_worker()
    assert client.query("SELECT sum(n) FROM w.default.t").rows == [(3,)]


def test_fresh_ids_are_accepted_and_ended_while_the_store_is_down(new_cluster, tpch, etcd, s3, proxy):
    places = {"ledger": etcd.new_url(), "store": s3.new_url(), "env": proxy.env}
    cluster = new_cluster(tpch, **places, coordinator={"sweep_seconds": 1}).start(1, 1)
    client = cluster.client()
    client.query("SELECT 1", id="m")
    wait_until_archived(cluster, etcd)
    proxy.set(refuse=True)
    for id in "a", "n", "z":
        assert client.request("PUT", f"/v1/queries/{id}", {"sql": "SELECT 2"}).status == 201
        assert client.result(id).rows == [(2,)]
    proxy.set(refuse=False)
    wait_until_archived(cluster, etcd)


def test_acknowledgements_of_an_archived_query_do_not_each_fetch_its_log(new_cluster, tpch, etcd, s3, proxy):
    places = {"ledger": etcd.new_url(), "store": s3.new_url(), "env": proxy.env}
    cluster = new_cluster(tpch, **places, coordinator={"sweep_seconds": 1}).start(1, 1)
    client = cluster.client()
    result = client.query("SELECT o_comment FROM orders WHERE o_orderkey < 20000 ORDER BY 1", id="q", page_rows=100)
    wait_until_archived(cluster, etcd)
    assert client.status("q")["pages"] > 10
    proxy.hold("/archive/results/")
    assert client.result("q", acknowledge=True).table == result.table
    status = client.status("q")
    assert status["acknowledged"] == status["pages"] - 1


def test_no_id_is_taken_for_fresh_while_a_part_of_the_archive_is_lost(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 0)
    for id in "kept", "lost":
        cluster.client().cancel(cluster.client().submit("SELECT 1", id=id)["id"])
        wait_until_archived(cluster)
    cluster.coordinators[0].kill()
    shutil.rmtree(max((cluster.folder / "store/archive/runs").iterdir()))

    doubter = cluster.add_coordinator()
    answer = Client([doubter.url]).request("PUT", "/v1/queries/lost", {"sql": "SELECT 1"})
    assert answer.status == 503 and "holdfast adopt" in answer.json()["error"]["message"]
    doubter.kill()
    client = Client([cluster.adopt().add_coordinator().url])
    assert client.request("PUT", "/v1/queries/kept", {"sql": "SELECT 1"}).status == 200
    assert client.request("PUT", "/v1/queries/new", {"sql": "SELECT 1"}).status == 201


def test_an_id_stays_used_and_listed_though_its_archived_result_is_lost(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1}).start(1, 0)
    cluster.client().cancel(cluster.client().submit("SELECT 1", id="lost")["id"])
    wait_until_archived(cluster)
    cluster.coordinators[0].kill()
    shutil.rmtree(cluster.folder / "store/archive/results")

    client = Client([cluster.adopt().add_coordinator().url])
    answer = client.request("PUT", "/v1/queries/lost", {"sql": "SELECT 1"})
    assert answer.status == 503 and "list of queries" in answer.json()["error"]["message"]
    assert [it["state"] for it in client.request("GET", "/v1/queries").json()["queries"]] == ["cancelled"]
