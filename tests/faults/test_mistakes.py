"""An operator's mistake is refused, and destroys nothing: the wrong store, the wrong ledger, a ledger from a backup."""

import contextlib
import math
import os
import shutil
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client, Cluster, Node, QueryFailed, wait_until
from harness.services.etcd import Etcd
from harness.services.gateway import Answer, Gateway, Request
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.system.wire import NoAnswer, answers
from harness.tables.iceberg import NAMESPACE, rest_catalog


@pytest.fixture
def tables(tmp_path: Path) -> Path:
    (folder := tmp_path / "lake" / "tables" / "records" / "2024").mkdir(parents=True)
    pq.write_table(pa.table({"n": [1, 2, 3]}), folder / "a.parquet")
    return folder.parents[1]


def refused(cluster: Cluster, because: str, **settings) -> None:
    with pytest.raises(RuntimeError, match=because):
        cluster.add_coordinator(**settings)


def kill_all(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()


def test_a_store_and_a_ledger_are_paired_for_good(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    result = cluster.client().query("SELECT sum(n) FROM records")
    refused(cluster, "the store belongs to another ledger", ledger=f"file://{tmp_path}/other-ledger")
    refused(cluster, "the ledger has another store", store=f"file://{tmp_path}/other-store")

    kill_all(cluster)
    refused(cluster, "the store belongs to another ledger", ledger=f"file://{tmp_path}/other-ledger")
    cluster.add_coordinator()
    assert cluster.client().result(result.id).rows == [(6,)]


def test_coordinators_that_start_together_agree_on_the_pair_in_etcd_and_s3(new_cluster, tables, services, etcd, s3):
    cluster = new_cluster(tables, **services).start(4, 1)
    assert cluster.client().query("SELECT sum(n) FROM records").rows == [(6,)]
    refused(cluster, "the store belongs to another ledger", ledger=etcd.new_url())
    refused(cluster, "the ledger has another store", store=s3.new_url())


def test_a_coordinator_that_starts_before_its_ledger_serves_nothing_until_it_has_checked(new_cluster, tables, tmp_path):
    first = new_cluster(tables).start(1, 0)
    with Etcd(tmp_path, members=1) as etcd:
        etcd.members[0].freeze()
        second = new_cluster(tables, ledger=etcd.url, store=first.store)
        stranger = second.add_coordinator()
        assert second.client().request("PUT", "/v1/queries/q", {"sql": "SELECT 1"}).status == 503
        etcd.members[0].thaw()
        assert stranger.process.wait(30) != 0
        assert "the store belongs to another ledger" in stranger.process.tail()


@pytest.mark.parametrize("other_store", ["empty", "in use"])
def test_a_worker_with_another_store_is_not_let_in(new_cluster, tables, other_store):
    cluster = new_cluster(tables).start(1, 1)
    other = new_cluster(tables).start(coordinators=other_store == "in use", workers=0)
    stranger = cluster.add_worker(store=other.store)
    wait_until(lambda: "uses another store" in stranger.process.tail(), "the worker to say what is wrong", timeout=20)
    assert not answers(stranger.url, "/v1/linked")
    assert stranger.id not in cluster.client().nodes()


@pytest.mark.parametrize("store", ["tables", "tables/store", "tables/records/2024", ".", "link"])
def test_a_store_that_overlaps_the_tables_is_refused(new_cluster, tables, store):
    (tables.parent / "link").symlink_to(tables)
    before = set(tables.parent.rglob("*"))
    refused(new_cluster(tables, store=f"file://{tables.parent / store}"), "overlaps the store")
    assert set(tables.parent.rglob("*")) == before


def test_a_table_of_a_rest_catalog_that_overlaps_the_store_is_refused(new_cluster, s3):
    catalog, url, login = rest_catalog(s3)
    rows = pa.table({"n": [1, 2, 3]})
    shared, apart = (catalog.create_table(f"{NAMESPACE}.{name}", rows.schema) for name in ("shared", "apart"))
    shared.append(rows), apart.append(rows)
    store = f"{shared.location()}/data/store"
    client = new_cluster(f"{url}&namespace={NAMESPACE}", store=store, env=s3.env | login).start(1, 1).client()
    assert client.query("SELECT sum(n) FROM apart").rows == [(6,)]
    with pytest.raises(QueryFailed, match="overlaps the store"):
        client.query("SELECT sum(n) FROM shared")


def test_a_store_that_holds_a_strangers_files_is_refused(new_cluster, tables, tmp_path):
    refused(new_cluster(tmp_path / "no-tables", store=f"file://{tables}"), "already holds records/2024/a.parquet")


def test_the_collector_deletes_only_what_has_a_name_of_its_own_making(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1}).start(1, 0)

    def plant(*names: str) -> list[Path]:
        paths = [cluster.folder / "store" / name for name in names]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text("data")
            os.utime(path, (time.time() - 3 * 86400,) * 2)
        return paths

    theirs = plant("records/2024/a.parquet", "pages/q/deeper/s0-t0-e1-a0", "outputs/q/notes", "archive/take#1")
    theirs += plant("statements/acme/20240131", "statements/monthly/sql")
    for _ in range(2):
        ours = plant(
            f"records/2024/{'ab' * 32}", "pages/q/s0-t0-e1-a0", "outputs/q/s0-t0-e1-a0", "pages/r/s0-t0-e1-a0#1"
        )
        ours += plant(f"statements/trino_{'0' * 24}/123")
        wait_until(lambda ours=ours: not any(path.exists() for path in ours), "a sweep", timeout=30)
    assert all(path.exists() for path in theirs)


def test_one_folder_for_the_ledger_and_the_store_is_refused(new_cluster, tables, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path)
    cluster = new_cluster(tables, ledger=f"file://{tmp_path}/state", store=f"file://{tmp_path}/link/state/")
    refused(cluster, "--ledger and --store are one folder")


def test_hidden_files_in_the_ledgers_folder_stop_neither_the_audit_log_nor_expiry(new_cluster, tables):
    cluster = new_cluster(tables, coordinator={"sweep_seconds": 1, "retention_seconds": 1}).start(1, 1)
    hidden = [cluster.folder / "ledger" / table / ".DS_Store" for table in ("audit", "history", "graves")]
    for path in hidden:
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"\0\0\0\1Bud1")
    query = cluster.client().submit("SELECT 1")["id"]
    wait_until(lambda: list(cluster.folder.glob("store/audit/*/*.jsonl")), "its line", timeout=30)
    wait_until(lambda: cluster.client().request("GET", f"/v1/queries/{query}").status == 410, "its expiry")
    assert all(path.exists() for path in hidden)


def sequences_of(cluster: Cluster) -> Path:
    return Path(cluster.store.removeprefix("file://"), "cluster/sequences")


def sequence_in_store(cluster: Cluster) -> int:
    return max(
        (int(path.name.partition(".")[0]) for path in sequences_of(cluster).glob("*") if "#" not in path.name),
        default=0,
    )


def restore(backup: Path, folder: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)


def back_up(cluster: Cluster, name: str, backup: Path) -> str:
    for node in cluster.coordinators:
        node.freeze()
    shutil.copytree(cluster.folder / name, backup)
    for node in cluster.coordinators:
        node.thaw()
    return f"file://{backup}"


def query_beyond_a_backup(cluster: Cluster, backup: Path) -> None:
    back_up(cluster, "ledger", backup)
    # In a folder, a number is the offset of a file's last byte.
    before = (backup / "cluster" / "sequence").stat().st_size - 1
    cluster.client().query("SELECT sum(n) FROM records")
    wait_until(lambda: sequence_in_store(cluster) > before, "the store to witness the query", timeout=20)


def test_a_ledger_that_was_restored_while_the_cluster_was_down_is_refused(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    query_beyond_a_backup(cluster, tmp_path / "backup")
    kill_all(cluster)

    restore(tmp_path / "backup", cluster.folder / "ledger")
    refused(cluster, "has gone back in time")


def test_a_ledger_that_was_restored_from_hard_links_is_refused(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    [coordinator], backup = cluster.coordinators, tmp_path / "backup"
    coordinator.freeze()
    shutil.copytree(cluster.folder / "ledger", backup, copy_function=os.link)
    # One more than its number, since a raise may be under way.
    highest = (backup / "cluster" / "sequence").stat().st_size
    coordinator.thaw()
    while sequence_in_store(cluster) <= highest:
        cluster.client().query("SELECT sum(n) FROM records")
    kill_all(cluster)

    restore(backup, cluster.folder / "ledger")
    refused(cluster, "has gone back in time")


def stops_for_a_rewound_ledger(node: Node) -> bool:
    return node.process.wait(30) != 0 and "has gone back in time" in node.process.tail()


def test_a_folder_that_is_restored_under_a_coordinator_stops_it_and_all_that_follow(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    [coordinator] = cluster.coordinators
    query_beyond_a_backup(cluster, tmp_path / "backup")

    coordinator.freeze()
    restore(tmp_path / "backup", cluster.folder / "ledger")
    shutil.rmtree(sequences_of(cluster))
    coordinator.thaw()
    assert stops_for_a_rewound_ledger(coordinator)
    refused(cluster, "has gone back in time")


def test_an_etcd_that_is_restored_under_its_coordinators_never_denies_a_query(new_cluster, tables, tmp_path):
    with Etcd(tmp_path, members=1) as etcd:
        [member] = etcd.members
        cluster = new_cluster(tables, ledger=etcd.url).start(2, 1)
        owner, other = cluster.coordinators
        member.freeze()
        shutil.copytree(member.data_dir, tmp_path / "backup")
        member.thaw()
        query = [Client([owner.url]).query("SELECT sum(n) FROM records") for _ in range(10)][-1].id
        Client([other.url]).request("GET", "/v1/queries/another")

        member.kill()
        restore(tmp_path / "backup", member.data_dir)
        etcd.restart(member)
        statuses = set()
        while other.alive and 404 not in statuses:
            try:
                statuses.add(Client([other.url]).request("GET", f"/v1/queries/{query}").status)
            except NoAnswer:
                break
        assert statuses <= {503}
        assert stops_for_a_rewound_ledger(owner) and stops_for_a_rewound_ledger(other)


@pytest.mark.parametrize("kind", ["folder", "etcd"])
def test_a_coordinator_of_a_lost_ledger_does_no_harm_to_a_new_one_at_its_address(kind, new_cluster, tables, tmp_path):
    with Etcd(tmp_path, members=1) as etcd:
        [member], folder = etcd.members, tmp_path / "shared"
        ledger = etcd.url if kind == "etcd" else f"file://{folder}"
        old = new_cluster(tables, ledger=ledger).start(1, 1)
        for _ in range(50):
            old.client().query("SELECT 1")
        [straggler] = old.coordinators
        straggler.freeze()
        member.kill()
        shutil.rmtree(member.data_dir if kind == "etcd" else folder)
        etcd.__enter__()
        new = new_cluster(tables, ledger=ledger).start(1, 1)
        query = new.client().query("SELECT 42").id

        straggler.thaw()
        assert straggler.process.wait(60) != 0
        assert Client([new.add_coordinator().url]).result(query).rows == [(42,)]
        assert len(new.coordinators) == 2


def test_a_ledger_that_lacks_only_the_last_write_is_refused(new_cluster, tables, tmp_path, s3):
    with Trap(s3.endpoint) as trap:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
        cluster = new_cluster(tables, env=s3_env(trap.url), coordinator=settings).start(1, 1)
        back_up(cluster, "ledger", tmp_path / "backup")
        catch = trap.catch(r"^PUT .*/_catalog/", "after")
        cluster.client().submit("CREATE SCHEMA w.s")
        catch.wait()
        kill_all(cluster)
        catch.release()
        restore(tmp_path / "backup", cluster.folder / "ledger")
        refused(cluster, "has gone back in time")


@pytest.mark.parametrize("copied", ["while stopped", "while running"])
@pytest.mark.parametrize("name", ["ledger", "store"])
def test_a_coordinator_on_a_copy_is_refused_and_the_others_carry_on(new_cluster, tables, tmp_path, name, copied):
    cluster = new_cluster(tables).start(1, 0)
    if copied == "while stopped":
        kill_all(cluster)
    copy = back_up(cluster, name, tmp_path / "copy")
    if copied == "while stopped":
        cluster.start(1, 0)
    refused(cluster, "holdfast adopt", **{name: copy})
    if name == "ledger":
        # Not even `adopt` lets a second ledger in, on the store of a cluster that is running.
        with pytest.raises(RuntimeError, match=r"the ledger .*is an old copy"):
            new_cluster(tables, ledger=copy, store=cluster.store).adopt().add_coordinator()
    assert cluster.start(1, 1).client().query("SELECT sum(n) FROM records").rows == [(6,)]


def busier_copy(cluster: Cluster, new_cluster, tables: Path, folder: Path) -> Cluster:
    """Of a cluster that has been used once. That runs again afterwards."""
    kill_all(cluster)
    clone = new_cluster(tables, **{name: back_up(cluster, name, folder / name) for name in ("ledger", "store")})
    clone.adopt()
    cluster.start(1, 1)
    # A running peer moves on by up to 1,024 when a newcomer calls.
    while sequence_in_store(clone) < sequence_in_store(cluster) + 2000:
        clone.add_coordinator().kill()
    return clone


@pytest.mark.parametrize("real_one_is", ["running", "stopped"])
def test_the_store_of_a_busier_copy_of_the_cluster_is_refused_and_does_no_harm(
    new_cluster, tables, tmp_path, real_one_is
):
    cluster = new_cluster(tables).start(1, 0)
    clone = busier_copy(cluster, new_cluster, tables, tmp_path)
    result = cluster.client().query("SELECT sum(n) FROM records")
    if real_one_is == "stopped":
        kill_all(cluster)
    running = cluster.coordinators

    refused(cluster, "check --ledger and --store", store=clone.store)

    cluster.add_coordinator()
    assert cluster.client().result(result.id).rows == [(6,)]
    assert all(node.alive for node in running)


def test_a_copy_of_a_running_cluster_hands_no_statement_to_the_original(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 1)
    [original] = cluster.coordinators
    original.freeze()
    places = {name: shutil.copytree(cluster.folder / name, tmp_path / "copy" / name) for name in ("ledger", "store")}
    original.thaw()
    clone = new_cluster(tables, **{name: f"file://{path}" for name, path in places.items()})
    door = clone.adopt().add_coordinator(stable=True)

    assert Client([door.url]).submit("SELECT 1", id="q")["owner"] == door.id
    assert cluster.client().request("GET", "/v1/queries/q").status == 404


def test_a_worker_on_the_store_of_a_busier_copy_of_the_cluster_is_not_let_in(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables).start(1, 0)
    astray = cluster.add_worker(store=busier_copy(cluster, new_cluster, tables, tmp_path).store)
    wait_until(lambda: "a copy of the cluster" in astray.process.tail(), "it to say what is wrong", timeout=20)
    assert not answers(astray.url, "/v1/linked")


def test_a_worker_is_let_in_though_the_store_has_lost_its_sequence_numbers(new_cluster, tables):
    cluster = new_cluster(tables).start(1, 0)
    wait_until(lambda: list(cluster.folder.glob("ledger/cluster/generation.*")), "the first number")
    sequences_of(cluster).rename(cluster.folder / "lost")
    assert cluster.start(0, 1).client().query("SELECT sum(n) FROM records").rows == [(6,)]


@pytest.mark.parametrize("real_one_is", ["running", "starting"])
def test_of_two_coordinators_on_two_copies_of_a_store_with_one_url_one_exits(real_one_is, new_cluster, tpch, s3):
    """Two endpoints of one service stand for the copies: neither shows what was put through the other."""

    def hide(endpoint: Gateway, other: Gateway) -> None:
        def list_without_others(request: Request) -> Answer:
            answer = request.forward()
            for put in [it for it in other.seen if it.method == "PUT" and "/sequences/" in it.path]:
                name = put.path.rpartition("/")[2].encode()
                answer.body = answer.body.replace(name, b"x" * len(name))
            return answer

        def get_without_others(request: Request) -> Answer:
            is_others = any(it.method == "PUT" and it.path == request.path for it in list(other.seen))
            return Answer(404, b"<Error><Code>NoSuchKey</Code></Error>") if is_others else request.forward()

        endpoint.on(r"^GET \S*sequences", list_without_others, math.inf)
        endpoint.on(r"^GET \S*/cluster/generations/", get_without_others, math.inf)

    before = new_cluster(tpch, store=s3.new_url(), env=s3.env)
    kill_all(before.start(1, 1))
    with Trap(s3.endpoint) as trap, Gateway(trap.url) as real, Gateway(s3.endpoint) as copy:
        hide(real, copy), hide(copy, real)
        places = {"ledger": before.ledger, "store": before.store}
        cluster, astray = (new_cluster(tpch, **places, env=s3_env(it.url)) for it in (real, copy))
        if real_one_is == "running":
            cluster.start(1, 1)
            refused(astray, "the store is an old copy")
            return
        number = trap.catch("PUT .*/cluster/generations/", "before")
        nodes = [cluster.add_coordinator()]
        number.wait()
        # It is the one that is refused if the first has sent its number again meanwhile.
        with contextlib.suppress(RuntimeError):
            nodes.append(astray.add_coordinator())
        number.release()

        wait_until(lambda: sum(node.alive for node in nodes) < 2, "one to exit", timeout=30)
        assert sum(node.alive for node in nodes) == 1
        assert all(node.alive or "the store is an old copy" in node.process.tail() for node in nodes)


def test_a_worker_on_a_copy_of_the_store_is_not_let_in(new_cluster, tables, tmp_path):
    cluster = new_cluster(tables, coordinator={"inline_result_bytes": 0}).start(1, 1)
    astray = cluster.add_worker(store=back_up(cluster, "store", tmp_path / "copy"))
    wait_until(lambda: "an old copy" in astray.process.tail(), "the worker to say what is wrong", timeout=20)
    assert not answers(astray.url, "/v1/linked")
    assert cluster.client().query("SELECT sum(n) FROM records").rows == [(6,)]


def test_a_worker_is_let_in_though_a_full_store_has_an_earlier_number(new_cluster, tables, s3, proxy):
    cluster = new_cluster(tables, store=s3.new_url(), env=proxy.env).start(1, 1)
    proxy.set(full=True)
    bucket, _, prefix = cluster.store.removeprefix("s3://").partition("/")
    for name in s3.objects(f"{cluster.store}/cluster/sequences"):
        s3.client.delete_object(Bucket=bucket, Key=f"{prefix}/cluster/sequences/{name}")
    worker = cluster.add_worker()
    wait_until(lambda: answers(worker.url, "/v1/linked"), "it to link", timeout=60)
