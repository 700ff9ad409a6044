"""A cluster that was moved, restored or copied starts only after `holdfast adopt`. A copy harms no original."""

import shlex
import subprocess
from base64 import b64encode

import pytest

from harness import Client, Cluster, paths, wait_until
from harness.services.etcd import Etcd
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.system.wire import Connections
from harness.workloads.lake import ALWAYS
from tests.faults.test_mistakes import back_up, kill_all, refused
from tests.faults.test_restored_writes import REST_COMMIT, WRITES, Backup, Scene, held_up

NO_CLOUD = s3_env("http://127.0.0.1:9")


def cluster_id(cluster: Cluster) -> str:
    return cluster.client().request("GET", "/v1/coordinators").json()["cluster"]


def ending(client: Client) -> str:
    status = client.wait_ended("w")
    return (status["error"] or {}).get("code", status["state"])


@pytest.mark.parametrize(("parts", "move"), [("ledger", True), ("store", True), ("ledger store", False)])
def test_a_cluster_at_another_place_starts_after_the_command_that_its_error_names(
    parts, move, new_cluster, tpch, tmp_path
):
    old = new_cluster(tpch, env=NO_CLOUD).start(1, 1)
    result, id = old.client().query("SELECT 6"), cluster_id(old)
    kill_all(old)
    places = {"ledger": old.ledger, "store": old.store}
    new = new_cluster(
        tpch, env=NO_CLOUD, **places | {it: back_up(old, it, tmp_path / f"new {it}") for it in parts.split()}
    )
    with pytest.raises(RuntimeError, match="holdfast adopt") as refusal:
        new.add_coordinator()

    _, *arguments = shlex.split(str(refusal.value).split("`")[1])
    subprocess.run([paths.BINARY, *arguments, *["--move"] * move], check=True)

    assert new.start(2, 1).client().result(result.id).rows == [(6,)]
    assert (cluster_id(new) == id) == move
    if move:
        refused(old, "check --ledger")


def test_adopt_changes_nothing_of_a_running_cluster_or_a_mistyped_folder(new_cluster, tpch, tmp_path):
    cluster = new_cluster(tpch, env=NO_CLOUD).start(1, 1)
    id = cluster_id(cluster)
    with pytest.raises(RuntimeError, match="there is no folder"):
        new_cluster(tpch, env=NO_CLOUD, ledger=cluster.ledger, store=f"file://{tmp_path}/typo").adopt()
    assert not (tmp_path / "typo").exists()
    try:
        cluster.adopt()
    except RuntimeError as error:
        assert "stop the cluster first" in str(error) and cluster_id(cluster) == id
    else:
        # On a busy machine a coordinator can stand still for as long as the command looks. It must then stop.
        assert cluster.nodes[0].process.wait(60) != 0


def test_swapped_folders_are_neither_adopted_nor_served(new_cluster, tpch):
    cluster = new_cluster(tpch, env=NO_CLOUD).start(1, 1)
    result = cluster.client().query("SELECT 6")
    kill_all(cluster)
    swapped = new_cluster(tpch, env=NO_CLOUD, ledger=cluster.store, store=cluster.ledger)
    refused(swapped, "are not swapped")
    with pytest.raises(RuntimeError, match="are not swapped"):
        swapped.adopt()
    assert cluster.start(1, 0).client().result(result.id).rows == [(6,)]


def test_another_address_of_etcd_or_of_the_store_is_no_move_but_another_etcd_is(new_cluster, tpch, etcd, s3, tmp_path):
    ledger, store = etcd.new_url(), s3.new_url()
    first = new_cluster(tpch, ledger=ledger, store=store, env=s3.env).start(1, 1)
    id, prefix = cluster_id(first), ledger.rpartition("/")[2]
    kill_all(first)
    with Gateway(s3.endpoint) as gateway, Etcd(tmp_path, members=1) as other:
        one_member = f"etcd://{etcd.members[-1].endpoint.replace('127.0.0.1', 'localhost')}/{prefix}/"
        second = new_cluster(tpch, ledger=one_member, store=store, env=s3_env(gateway.url)).start(1, 1)
        assert cluster_id(second) == id
        kill_all(second)

        everything = {
            name: b64encode(f"/{prefix}{end}".encode()).decode() for name, end in [("key", "/"), ("range_end", "0")]
        }
        for pair in Connections().request("POST", etcd.members[0].url, "/v3/kv/range", everything).json()["kvs"]:
            Connections().request(
                "POST", other.members[0].url, "/v3/kv/put", {"key": pair["key"], "value": pair.get("value", "")}
            )
        third = new_cluster(tpch, ledger=f"{other.url}/{prefix}", store=store, env=s3.env)
        refused(third, "holdfast adopt")
        assert cluster_id(third.adopt(move=True).start(1, 1)) == id


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("catalog", ["warehouse", "rest"])
@pytest.mark.parametrize("copied", ["running", "prepared"])
def test_a_copy_leaves_alone_a_write_that_the_original_is_committing(copied, catalog, kind, s3, iceberg_rest, tmp_path):
    is_rest, changes = catalog == "rest", []
    upstream = iceberg_rest.url if is_rest else s3.endpoint
    with Gateway(upstream) as gateway:
        url, env = (gateway.url, None) if is_rest else (f"warehouse:{s3.new_url()}", s3_env(gateway.url))
        scene, commit = Backup(tmp_path, url, kind, env), REST_COMMIT if is_rest else r"^PUT [^ ]*/_catalog/\d"
        with scene.cluster("real") as real:
            with held_up(real, 1, gateway, commit) as request:
                if copied == "prepared":
                    scene.back_up()
                scene.adopt_copy()
                gateway.on("^(POST|PUT|DELETE) ", lambda it: changes.append(it) or it.forward(), ALWAYS)
                with scene.restored(workers=1, may_defer=True) as client:
                    assert ending(client) == "COMMIT_UNKNOWN"
                gateway.clear()
                assert changes == []
                assert request.forward().status == 200
            assert ending(real.client()) == "complete"
            assert len(scene.query(real.client(), "SELECT v FROM t WHERE v <> 'first'")) == 3


def test_a_copy_does_not_claim_to_have_cancelled_a_write_of_the_original(tmp_path):
    scene = Backup(tmp_path, f"warehouse:{tmp_path}/warehouse", "create")
    scene.adopt_copy()
    with scene.restored(workers=0, may_defer=True) as client:
        client.cancel("w")
        assert ending(client) == "COMMIT_UNKNOWN"
    with scene.cluster("real") as real:
        assert ending(real.start(1, 1).client()) == "complete"


@pytest.mark.parametrize("cancels", [False, True])
def test_a_declared_restore_waits_for_its_catalog_and_finds_a_write_that_was_committed_since(
    cancels, iceberg_rest, tmp_path
):
    with Gateway(iceberg_rest.url) as gateway:
        scene = Scene(tmp_path, gateway.url, "insert")
        scene.adopt_copy()
        gateway.on(".", lambda _: Answer(503), ALWAYS)
        with scene.cluster("backup") as cluster:
            client, log = cluster.start(1, 1).client(), cluster.coordinators[0].process.tail
            if cancels:
                client.cancel("w")
            else:
                wait_until(lambda: "cannot ask yet" in log(), "a look at the catalog")
            gateway.clear()
            assert ending(client) == ("COMMIT_UNKNOWN" if cancels else "complete")
            scene.query(client, "INSERT INTO t VALUES 'later'")
            assert scene.query(client, "TABLE t") == sorted([*scene.rows, ("later",)])


def test_no_sequence_number_is_written_twice_and_no_commit_goes_ahead_without_its_own(new_cluster, s3, tmp_path):
    with Gateway(s3.endpoint) as gateway:
        written, number = [], r"^PUT \S*/cluster/sequence"
        gateway.on(number, lambda it: written.append(it.path) or it.forward(), ALWAYS)
        settings = {"catalog": f"w=warehouse:{tmp_path}/warehouse"}
        cluster = new_cluster(None, store=s3.new_url(), env=s3_env(gateway.url), coordinator=settings).start(1, 1)
        client, log = cluster.client(), cluster.coordinators[0].process.tail
        for n in range(20):
            client.query(f"CREATE SCHEMA w.s{n}")
        assert len(set(written)) >= 20
        wait_until(lambda: len(s3.objects(f"{cluster.store}/cluster/sequences")) < 20, "old numbers to be deleted")

        gateway.on(number, lambda _: Answer(403), ALWAYS)
        client.submit("CREATE SCHEMA w.late", id="w")
        wait_until(lambda: "could not commit yet" in log() or client.status("w")["state"] == "complete", "a try")
        assert ("late",) not in client.query("SHOW SCHEMAS FROM w").rows
        gateway.clear()
        assert ending(client) == "complete"


def test_a_live_query_of_the_history_outlives_a_move_of_the_store(new_cluster, tables, tmp_path):
    sql = "SELECT query FROM system.runtime.history WHERE query_id = 'first'"
    old = new_cluster(tables, coordinator={"sweep_seconds": 1, "reuse": "off"}).start(1, 1)
    old.client().query("SELECT 6", id="first")
    wait_until(lambda: old.client().query(sql).rows, "its row", interval=0.5)
    old.workers[0].kill()
    old.client().submit(sql, id="live")
    old.coordinators[0].kill()
    store = (old.folder / "store").rename(tmp_path / "moved")
    new = new_cluster(tables, ledger=old.ledger, store=f"file://{store}").adopt(move=True).start(1, 1)

    assert new.client().wait_ended("live")["error"] is None
