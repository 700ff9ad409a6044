"""Only proof stops a cluster, and no refusal is final."""

import contextlib
import shutil
from pathlib import Path

import pytest

from harness import Client, Cluster, wait_until
from harness.services.etcd import Etcd
from harness.system.process import free_port
from harness.system.wire import Connections
from tests.faults.test_adopt import cluster_id
from tests.faults.test_mistakes import back_up, kill_all, refused, restore, sequence_in_store


def mark(cluster: Cluster, name: str) -> int:
    """In a folder, a number is the offset of a file's last byte."""
    path = Path(cluster.ledger.removeprefix("file://"), "cluster", name)
    return path.stat().st_size - 1 if path.exists() else 0


def test_a_ledger_that_an_earlier_build_condemned_comes_back_with_all_that_it_had(new_cluster, tmp_path):
    cluster = new_cluster(None, coordinator={"catalog": f"w=warehouse:{tmp_path}/warehouse"}).start(1, 1)
    client, id = cluster.client(), cluster_id(cluster)
    client.query("SELECT 6", id="ended")
    cluster.workers[0].kill()
    client.submit("CREATE TABLE w.default.t AS SELECT 7 AS n", id="live")
    kill_all(cluster)
    for verdict in ("condemned", "rewound"):
        shutil.copy(cluster.folder / "ledger/cluster/pairing", cluster.folder / "ledger/cluster" / verdict)
    refused(cluster, "holdfast adopt --move")

    cluster.adopt(move=True).start(2, 1)

    assert (client.result("ended").rows, client.result("live").rows) == ([(6,)], [(1,)])
    assert (client.query("TABLE w.default.t").rows, cluster_id(cluster)) == ([(7,)], id)


def test_a_ledger_that_is_older_than_its_store_serves_only_once_its_loss_is_accepted(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 1)
    client = cluster.client()
    client.query("SELECT 6", id="before")
    back_up(cluster, "ledger", tmp_path / "backup")
    client.query("SELECT 7", id="after")
    wait_until(lambda: not list(cluster.folder.glob("ledger/*/after")), "the query to be archived")
    cluster.add_coordinator()
    behind = (tmp_path / "backup/cluster/sequence").stat().st_size - 1
    wait_until(lambda: sequence_in_store(cluster) > behind, "the store to have a later number")
    kill_all(cluster)
    restore(tmp_path / "backup", cluster.folder / "ledger")
    for move in (True, False):
        with pytest.raises(RuntimeError, match="adopt --accept-loss"):
            cluster.adopt(move=move)

    cluster.adopt(accept_loss=True).start(1, 1)

    assert [client.result(id).rows for id in ("before", "after")] == [[(6,)], [(7,)]]
    assert client.query("SELECT 8").rows == [(8,)]


def test_a_store_that_was_copied_since_the_last_start_is_refused_unless_it_is_restored(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    cluster.client().query("SELECT 6", id="before")
    wait_until(lambda: list(cluster.folder.glob("ledger/cluster/generation.*")), "the first generation")
    old = new_cluster(tables, ledger=cluster.ledger, store=back_up(cluster, "store", tmp_path / "backup"))
    client, copied = cluster.client(), sequence_in_store(old)
    wait_until(lambda: client.query("SELECT random()") and mark(cluster, "witnessed") > copied, "a later number")
    kill_all(cluster)

    with pytest.raises(RuntimeError, match="the store is an old copy"):
        old.adopt(move=True)
    restore(tmp_path / "backup", cluster.folder / "store")
    refused(cluster, "the store is an old copy")
    assert cluster.adopt().start(1, 1).client().query("SELECT 8").rows == [(8,)]


def test_a_copy_that_cannot_reach_its_original_gives_way_on_the_originals_store(new_cluster, tables, tmp_path):
    original = new_cluster(tables, env={"HOLDFAST_CLUSTER_SECRET": "production" * 4}).start(1, 1)
    original.client().query("SELECT 6", id="kept")
    wait_until(lambda: mark(original, "witnessed"), "the coordinator to have proved its store", timeout=30)
    [running] = original.coordinators
    running.freeze()
    ledger = shutil.copytree(original.folder / "ledger", tmp_path / "copy")
    copy = new_cluster(
        tables, ledger=f"file://{ledger}", store=original.store, env={"HOLDFAST_CLUSTER_SECRET": "staging" * 6}
    )
    astray = copy.adopt().add_coordinator()
    wait_until(lambda: sequence_in_store(copy) > mark(original, "sequence"), "the copy to be ahead")
    running.thaw()

    assert astray.process.wait(90) != 0 and "another copy of the cluster" in astray.process.tail()
    assert Client([original.add_coordinator().url]).result("kept").rows == [(6,)]
    assert running.alive


def test_a_member_of_etcd_that_is_forced_to_be_a_cluster_of_one_is_ignored(new_cluster, tables, tmp_path):
    with Etcd(tmp_path) as etcd:
        cluster = new_cluster(tables, ledger=etcd.url).start(1, 1)
        client, rogue = cluster.client(), etcd.leader()
        sound = [member for member in etcd.members if member is not rogue]
        rogue.kill()
        client.query("SELECT 6", id="confirmed")
        # Peers that reached it would be told that they are removed.
        etcd.restart(rogue, "--force-new-cluster", f"--listen-peer-urls=http://127.0.0.1:{free_port()}")
        wait_until(rogue.healthy, "the member to lead itself")

        for member in sound:
            member.freeze()
        for node in [*cluster.coordinators, cluster.add_coordinator()]:
            assert Client([node.url]).request("PUT", "/v1/queries/q", {"sql": "SELECT 7"}).status == 503
        for member in sound:
            member.thaw()

        assert [Client([url]).result("confirmed").rows for url in cluster.urls()] == [[(6,)], [(6,)]]
        assert client.query("SELECT 7", id="q").rows == [(7,)]


@pytest.mark.parametrize("kind", ["folder", "etcd"])
def test_a_coordinator_that_slept_through_a_restore_writes_nothing_to_the_ledger(kind, new_cluster, tables, tmp_path):
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(Etcd(tmp_path, members=1)) if kind == "etcd" else None
        cluster = new_cluster(tables, ledger=etcd and etcd.url).start(1, 1)
        parts = [cluster.folder / "store", etcd.members[0].data_dir if etcd else cluster.folder / "ledger"]

        def while_stopped(copy) -> None:
            if etcd:
                etcd.members[0].kill()
            for part in parts:
                copy(part, tmp_path / "backup" / part.name)
            if etcd:
                etcd.restart(etcd.members[0])
                wait_until(etcd.members[0].healthy, "etcd to be back")

        kill_all(cluster)
        while_stopped(shutil.copytree)
        at_start = sequence_in_store(cluster.start(1, 1))
        while sequence_in_store(cluster) < at_start + 3:
            cluster.client().query("SELECT random()")
        [sleeper], [worker] = cluster.coordinators, cluster.workers
        sleeper.vanish(), worker.kill()
        while_stopped(lambda part, backup: restore(backup, part))
        cluster.adopt()

        sleeper.thaw()

        assert sleeper.process.wait(60) != 0
        assert not etcd or not any(sleeper.id in key for key in etcd.list_keys())
        assert cluster.start(1, 1).client().query("SELECT 6").rows == [(6,)]


def test_an_etcd_that_is_full_is_still_compacted(new_cluster, tables, tmp_path):
    with Etcd(tmp_path, members=1) as etcd:
        [member] = etcd.members
        for n in range(4):
            etcd.control("put", f"/spare/{n}", "x")
        new_cluster(tables, ledger=etcd.url, coordinator={"sweep_seconds": 10}).start(1, 0)
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member.status()["header"]["member_id"]}
        assert Connections().request("POST", member.url, "/v3/maintenance/alarm", alarm).status == 200
        revision = member.status()["header"]["revision"]
        for n in range(4):
            assert etcd.control("del", f"/spare/{n}") == "1\n"

        read = ("POST", member.url, "/v3/kv/range", {"key": "AA==", "revision": revision})
        wait_until(lambda: b"has been compacted" in Connections().request(*read).body, "a compaction", timeout=60)
