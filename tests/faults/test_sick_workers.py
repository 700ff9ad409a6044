"""A failure is put down to the right party: one worker, a service that all use, or the query."""

import shutil
import signal
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Client, Cluster, QueryFailed, paths, wait_until
from harness.cluster import DISTRIBUTE, Node
from harness.cluster.illness import ILLNESSES, Patient, ahead_of_other_programs, fragile_disk
from harness.services.s3 import S3, s3_env
from harness.services.store_proxy import StoreProxy
from harness.system.files import matches
from harness.system.network import Network

# As when the tables are far larger than the caches.
COLD = {"cache_memory": "1MiB", "cache_disk": 0, "peer_cache": "never"}
SQL = "SELECT l_shipmode, count(DISTINCT l_suppkey), sum(l_quantity) FROM lineitem GROUP BY 1"
ONE_TASK = "SELECT count(*) FROM nation WHERE n_name > 'B'"


def symptoms(cluster: Cluster) -> list[dict[str, str]]:
    """Of the workers that are set aside, according to each coordinator."""
    views = (Client([url]).nodes() for url in cluster.urls())
    return [{id: node["set_aside"]["symptom"] for id, node in view.items() if node.get("set_aside")} for view in views]


def shared_faults(cluster: Cluster) -> list[dict]:
    return cluster.client().request("GET", "/v1/cluster").json()["shared_faults"]


def finished(worker: Node) -> float:
    return worker.metric('attempts_total{end="finished"}')


@pytest.fixture
def ward(tmp_path, tpch) -> Iterator[tuple[Cluster, Patient]]:
    with (
        Network(tmp_path) as network,
        S3(tmp_path, address=network.address) as s3,
        StoreProxy(tmp_path, s3.endpoint, address=network.address) as proxy,
    ):
        places = {"store": s3.new_url(), "env": s3.env, "network": network}
        with Cluster(tmp_path, s3.upload(tpch), **places, coordinator=DISTRIBUTE, worker=COLD) as cluster:
            patient = Patient(cluster.start(coordinators=2, workers=3), proxy)
            cluster.wait_ready()
            yield cluster, patient


@pytest.mark.parametrize("illness", ILLNESSES)
def test_a_sick_worker_fails_no_query_and_is_set_aside_until_it_is_well(illness, ward, new_load):
    cluster, patient = ward
    with new_load(cluster).running() as load:
        with patient.suffering(illness):
            wait_until(lambda: symptoms(cluster) == [{patient.node.id: ILLNESSES[illness]}] * 2, "it to be set aside")
            load.advances()
            idle_at = finished(patient.node)
            load.advances()
            assert finished(patient.node) == idle_at
        wait_until(lambda: finished(patient.node) > idle_at, "it to be given work again")
        cluster.wait_ready()


@pytest.mark.parametrize("fault", ["refuse", "down"])
def test_a_fault_that_all_share_sets_none_aside(fault, new_cluster, tpch_on_s3, services, proxy, tpch_oracle):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=DISTRIBUTE, worker=COLD)
    with ahead_of_other_programs():
        cluster.start()
    client, coordinator = cluster.client(), cluster.coordinators[0]
    proxy.set(**{fault: True})
    query = client.submit(SQL)["id"]

    wait_until(lambda: coordinator.events("shared_fault_found") >= 6, "several rounds of examinations")

    assert [fault["symptom"] for fault in shared_faults(cluster)] == ["store"]
    assert coordinator.events("worker_set_aside") == 0
    proxy.set()
    tpch_oracle.check(SQL, client.result(query))
    wait_until(lambda: not shared_faults(cluster), "the fault to be forgotten")


def test_a_worker_that_is_refused_from_its_start_is_listed_with_the_reason(new_cluster, tpch_on_s3, services, proxy):
    cluster = new_cluster(tpch_on_s3, **services).start(workers=1)
    proxy.set(refuse=True)
    cluster.env["worker"] = proxy.env
    refused = cluster.add_worker()

    wait_until(lambda: symptoms(cluster) == [{refused.id: "store"}], "it to be listed")

    assert "403" in cluster.client().nodes()[refused.id]["set_aside"]["message"]
    proxy.set()
    cluster.wait_ready()


def add_without(mount: Path, cluster: Cluster, add: Callable[[], Node]) -> Node:
    script, binary = cluster.folder / "without-tables", cluster.binary
    script.write_text(
        f'#!/bin/sh\nexec unshare --mount sh -c \'mount -t tmpfs x {mount} && exec "$0" "$@"\' {binary} "$@"\n'
    )
    script.chmod(0o755)
    cluster.binary = script
    node, cluster.binary = add(), binary
    return node


@pytest.mark.parametrize("catalog", ["warehouse", "rest"])
@pytest.mark.parametrize("sql", ["INSERT INTO t VALUES 2", "CREATE TABLE u AS SELECT 2 AS n"])
def test_a_worker_that_lacks_a_tables_mount_leaves_the_write_to_another(catalog, sql, new_cluster, tmp_path, request):
    url = request.getfixturevalue("iceberg_rest").url if catalog == "rest" else f"warehouse:{tmp_path}/warehouse"
    cluster = new_cluster(None, env=s3_env("http://127.0.0.1:9"), coordinator={"catalog": f"lake={url}"}).start(1, 1)
    client, session = cluster.client(), {"catalog": "lake", "schema": f"s{uuid.uuid4().hex[:12]}"}
    client.query(f"CREATE SCHEMA {session['schema']}", **session)
    client.query("CREATE TABLE t AS SELECT 1 AS n", **session)
    ((file,),) = client.query('SELECT file_path FROM "t$files"', **session).rows
    cluster.workers[0].kill()
    blind = add_without(Path(file.removeprefix("file:")).parents[4], cluster, cluster.add_worker)
    client.submit(sql, id="w", **session)
    client.wait_for("w", lambda it: it["state"] in ("complete", "failed") or "disk mounted?" in blind.process.tail())
    cluster.add_worker()
    assert client.result("w").rows == [(1,)]
    blind.kill()
    assert client.query(f"SELECT max(n) FROM {sql.split()[2]}", **session).rows == [(2,)]


@pytest.mark.parametrize(
    ("sql", "ending", "rows"),
    [
        ("INSERT INTO t VALUES 2", "complete", [(1,), (2,)]),
        ("CREATE OR REPLACE TABLE t (n int)", "complete", []),
        ("CREATE TABLE u (n int)", "COMMIT_CONFLICT", [(1,)]),
    ],
)
def test_a_coordinator_that_lacks_a_tables_mount_leaves_the_commit_to_another(
    sql, ending, rows, new_cluster, iceberg_rest
):
    settings = {"catalog": f"lake={iceberg_rest.url}"}
    cluster = new_cluster(None, env=s3_env("http://127.0.0.1:9"), coordinator=settings).start(1, 1)
    client, session = Client(cluster.urls()), {"catalog": "lake", "schema": f"s{uuid.uuid4().hex[:12]}"}
    client.query(f"CREATE SCHEMA {session['schema']}", **session)
    client.query("CREATE TABLE t AS SELECT 1 AS n", **session)
    blind = add_without(iceberg_rest.warehouse, cluster, cluster.add_coordinator)
    cluster.wait_ready()

    status = client.wait_ended(Client([blind.url]).submit(sql, **session)["id"])

    assert (status["error"]["code"] if status.get("error") else status["state"]) == ending
    assert client.query("SHOW TABLES", **session).rows == [("t",)]
    assert sorted(client.query("TABLE t", **session).rows) == rows


def test_a_worker_that_lacks_only_the_tables_is_found_out(new_cluster, tpch, tpch_oracle):
    """It has no mount for them. To it the snapshot seems gone."""
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, worker=COLD).start(workers=2)
    blind = add_without(tpch, cluster, cluster.add_worker)
    cluster.wait_ready()

    def is_set_aside() -> bool:
        tpch_oracle.check(SQL, cluster.client().query(SQL))
        return symptoms(cluster) == [{blind.id: "tables"}]

    wait_until(is_set_aside, "it to be set aside")


@pytest.mark.parametrize("fault", [".hung", ".failing"])
def test_workers_that_lack_only_the_tables_are_set_aside_until_they_have_them(fault, new_cluster, tpch, tmp_path):
    """They are the only workers at first, so that each has tried the tables before a sound one does."""
    mount = tmp_path / "mount"
    shutil.copytree(tpch / "lineitem", mount / "lineitem")
    mount.with_suffix(fault).touch()
    cluster = new_cluster(mount, coordinator=DISTRIBUTE, worker=COLD, worker_env=fragile_disk(mount)).start(workers=2)
    client, sick = cluster.client(), list(cluster.workers)
    query = client.submit(SQL)["id"]
    wait_until(
        lambda: all(it.metric("running_attempts") or it.metric('attempts_total{end="transient"}') for it in sick),
        "both to try",
    )
    cluster.env["worker"] = cluster.env["coordinator"]
    cluster.add_worker()

    wait_until(lambda: symptoms(cluster) == [{it.id: "tables" for it in sick}], "both to be set aside")

    assert len(client.result(query).rows) == 7
    mount.with_suffix(fault).unlink()
    wait_until(lambda: symptoms(cluster) == [{}], "both to be taken back")


def wait_for_many_refusals(client: Client, query: str, worker: Node) -> None:
    """Far more than it takes for one worker to be sure of a file."""
    client.wait_for(query, lambda status: status["error"] or worker.metric('attempts_total{end="unreadable"}') >= 8)


def test_no_file_is_blamed_while_the_only_sound_worker_is_being_replaced(new_cluster, tpch):
    cluster = new_cluster(tpch).start(workers=1)
    client, sound = cluster.client(), cluster.workers[0]
    blind = add_without(tpch, cluster, cluster.add_worker)
    cluster.wait_ready()
    sound.notice(60)
    cluster.wait_until_gone(sound)

    query = client.submit(ONE_TASK)["id"]
    wait_for_many_refusals(client, query, blind)
    cluster.add_worker()

    assert client.result(query).rows == [(23,)]


def test_no_file_is_blamed_by_an_owner_that_is_cut_off_from_the_sound_workers(new_cluster, tpch, tmp_path):
    """It has never met the sound one, and knows of it only from its peer's heartbeat."""
    with Network(tmp_path) as network, new_cluster(tpch, network=network) as cluster:
        owner, peer = cluster.start(coordinators=2, workers=0).coordinators
        blind = add_without(tpch, cluster, cluster.add_worker)
        cluster.wait_ready()
        owner.freeze()
        sound = cluster.add_worker()
        network.partition([owner], [sound])
        wait_until(lambda: sound.id in Client([peer.url]).nodes(), "the peer to have the sound worker")
        owner.thaw()

        client = Client([owner.url])
        query = client.submit(ONE_TASK)["id"]
        wait_for_many_refusals(client, query, blind)
        network.heal()

        assert client.result(query).rows == [(23,)]


def test_a_task_whose_reads_of_a_table_hang_is_started_elsewhere(new_cluster, tpch, tmp_path):
    """The stage has no other task to compare this one with."""
    mount = tmp_path / "mount"
    shutil.copytree(tpch / "nation", mount / "nation")
    mount.with_suffix(".hung").touch()
    cluster = new_cluster(mount, worker_env=fragile_disk(mount)).start(workers=1)
    client = cluster.client()
    query = client.submit(ONE_TASK)["id"]
    wait_until(lambda: cluster.workers[0].metric("running_attempts"), "the task to start")
    cluster.env["worker"] = cluster.env["coordinator"]
    cluster.add_worker()

    assert client.result(query).rows == [(23,)]


def test_a_task_that_crashes_workers_fails_its_query_at_the_third(new_cluster, tpch, tpch_oracle):
    # In this build, the second task of each stage of the query named "crash" gets a segmentation fault.
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, binary=paths.SABOTAGE_BINARY).start(workers=6)
    client, workers = cluster.client(), cluster.workers

    with pytest.raises(QueryFailed) as failure:
        client.query(SQL, id="crash")

    assert (failure.value.code, failure.value.retryable) == ("QUERY_CRASHES_WORKERS", False)
    assert "SIGSEGV" in failure.value.message
    tpch_oracle.check(SQL, client.query(SQL))
    wait_until(lambda: len(cluster.workers) == 3, "three workers to have died")
    assert [worker.process.wait() for worker in workers if not worker.alive] == [-signal.SIGSEGV] * 3


def test_a_new_owner_goes_on_counting_crashes(new_cluster, tpch, tpch_oracle):
    """Workers come one at a time, so that the owner can be lost between the second crash and the third."""
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, binary=paths.SABOTAGE_BINARY).start(coordinators=2, workers=1)
    client = cluster.client()
    owner = cluster.node(client.submit(SQL, id="crash")["owner"])
    wait_until(lambda: not cluster.workers, "the first crash")
    cluster.add_worker()
    wait_until(lambda: owner.events("worker_crashed") == 2 and not cluster.workers, "the second crash")
    client.wait_for("crash", lambda status: status["waiting_for"] == "workers")
    owner.kill()
    client.wait_for("crash", lambda status: status["owner"] != owner.id)

    for _ in range(4):
        cluster.add_worker()

    assert client.wait_ended("crash")["error"]["code"] == "QUERY_CRASHES_WORKERS"
    tpch_oracle.check(SQL, client.query(SQL))
    wait_until(lambda: len(cluster.workers) <= 3, "the third worker to have died")
    assert len(cluster.workers) == 3


def test_a_worker_records_a_crash_in_the_store(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 3600}, binary=paths.SABOTAGE_BINARY).start(workers=1)

    cluster.client().submit(SQL, id="overflow")

    wait_until(lambda: list(cluster.folder.glob("store/outputs/overflow/s*-t*-e*-a*.crashed")), "a record")


def test_crashes_that_no_owner_has_heard_of_count_too(new_cluster, tpch):
    cluster = new_cluster(tpch).start(workers=0)
    cluster.client().submit(SQL, id="q")
    cluster.coordinators[0].kill()
    outputs = cluster.folder / "store/outputs/q"
    outputs.mkdir(parents=True)
    for number in range(3):
        (outputs / f"s0-t0-e1-a{number}.crashed").touch()

    cluster.add_coordinator(sweep_seconds=1)

    assert cluster.client().wait_ended("q")["error"]["code"] == "QUERY_CRASHES_WORKERS"
    wait_until(lambda: not matches(outputs, "*"), "the records to be collected")


@pytest.mark.parametrize(("query", "told"), [("overflow", "overflowed its stack"), ("panic-twice", "panicked")])
def test_a_wide_stage_whose_every_task_crashes_costs_no_worker(query, told, new_cluster, tpch, tpch_oracle):
    # In this build, every task of the queries with these names does so at once.
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, binary=paths.SABOTAGE_BINARY).start(workers=6)
    client = cluster.client()

    with pytest.raises(QueryFailed) as failure:
        client.query(SQL, id=query)

    assert (failure.value.code, failure.value.retryable) == ("QUERY_CRASHES_WORKERS", False)
    assert told in failure.value.message
    crashed = [worker for worker in cluster.workers if worker.metric('attempts_total{end="crashed"}')]
    assert sum(worker.metric('attempts_total{end="crashed"}') for worker in crashed) >= 3
    wait_until(lambda: tpch_oracle.check(SQL, client.query(SQL)) or all(map(finished, crashed)), "each to work again")
    assert len(cluster.workers) == 6


def test_no_storm_blames_a_query(new_cluster, tpch_on_s3, services, proxy, tpch_oracle):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, worker=COLD).start(workers=5)
    client = cluster.client()
    proxy.hold("lineitem")
    query = client.submit(SQL)["id"]
    for _ in range(4):
        wait_until(lambda: next((it for it in cluster.workers if it.metric("running_attempts")), None)).kill()
    proxy.release()

    tpch_oracle.check(SQL, client.result(query))
