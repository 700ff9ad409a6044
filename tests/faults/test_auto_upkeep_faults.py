"""Jobs beside writers and readers, while their coordinators and workers are reclaimed, frozen and killed."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, wait_until
from harness.services.gateway import Gateway
from harness.services.iceberg_rest import IcebergRest
from harness.services.s3 import s3_env
from harness.services.trap import Trap
from harness.system.files import matches
from harness.system.relay import Relay
from harness.workloads.shared_files import on_disk
from harness.workloads.upkeep import files_and_snapshots, jobs, tended
from harness.workloads.writes import Place, reachable_files, stored_files


@pytest.mark.parametrize("fault", ["kill", "freeze", "reclaim"])
def test_a_job_commits_once_though_its_owner_is_lost_at_the_commit(new_cluster, etcd, tmp_path, fault):
    def hold(request):
        is_held.set()
        may_arrive.wait()
        answer = request.forward()
        has_arrived.set()
        return answer

    is_held, may_arrive, has_arrived = (threading.Event() for _ in range(3))
    with IcebergRest(tmp_path / "rest") as server, Gateway(server.url) as gateway:
        cluster = new_cluster(None, ledger=etcd.new_url(), coordinator={"catalog": f"lake={gateway.url}"}).start(2, 1)
        place = Place(cluster.client(), "lake", server.url)
        place.run("CREATE TABLE t (n int)")
        for n in range(12):
            place.run(f"INSERT INTO t VALUES {n}")
        gateway.on('^POST .*"operation":"replace"', hold)
        place.run(f"ALTER TABLE t SET PROPERTIES {tended()}")
        wait_until(is_held.is_set, "the job's commit")
        [(job, _)] = jobs(place.client)
        owner = cluster.node(place.client.status(job)["owner"])
        place.client = Client([it.url for it in cluster.coordinators if it is not owner])
        owner.reclaim(2) if fault == "reclaim" else getattr(owner, fault)()
        assert place.run("UPDATE t SET n = 100 WHERE n = 1") == [(1,)]
        status = place.client.wait_ended(job)
        assert (status["state"], status["stats"]["takeovers"] > 0) == ("complete", True)
        # The old owner's request arrives now, and a zombie goes on from there.
        may_arrive.set()
        wait_until(has_arrived.is_set, "the late request")
        if fault == "freeze":
            owner.thaw()
            cluster.wait_ready()
        assert place.run("SELECT n FROM t ORDER BY n") == [(n,) for n in [0, *range(2, 12), 100]]
        table = place.iceberg("t")
        assert [it.summary["holdfast.query-id"] for it in table.snapshots()].count(job) == 1
        assert reachable_files(table) <= stored_files(table)


def test_no_statement_fails_and_the_table_stays_small_while_nodes_are_lost(new_cluster, etcd, tmp_path):
    url, stop = f"warehouse:{tmp_path}/w", threading.Event()
    settings = {"catalog": f"w={url}?auto_upkeep=true", "sweep_seconds": 1}
    cluster = new_cluster(None, ledger=etcd.new_url(), coordinator=settings)
    stable = cluster.add_coordinator(stable=True)
    cluster.start(2, 2)
    place = Place(Client([stable.url]), "w", url)
    properties = tended(1000, auto_upkeep="DEFAULT", partitioning="ARRAY['p']")
    place.run(f"CREATE TABLE t (k, p, v) WITH ({properties}) AS SELECT k, k % 2, 0 FROM UNNEST(sequence(1, 20)) s(k)")
    done = {"inserts": 0, "transfers": 0}

    def insert() -> None:
        place.run(f"INSERT INTO t VALUES ({-1 - done['inserts']}, 2, 0)")
        done["inserts"] += 1

    def transfer() -> None:
        first = 1 + done["transfers"] % 19
        assert place.run(f"UPDATE t SET v = v + IF(k = {first}, 1, -1) WHERE k IN ({first}, {first + 1})") == [(2,)]
        done["transfers"] += 1

    def read() -> None:
        least = done["inserts"]
        [(rows, keys, total)] = place.run("SELECT count(*), count(DISTINCT k), sum(v) FROM t")
        assert 20 + least <= rows == keys <= 21 + done["inserts"] and total == 0

    def repeat(step) -> None:
        while not stop.wait(0.1):
            step()

    def while_a_job_runs(strike) -> None:
        known = set(dict(jobs(place.client)))
        wait_until(
            lambda: set(dict(jobs(place.client))) - known or any(it.done() for it in loads), "a job", timeout=120
        )
        strike()

    def spot():
        return next(it for it in cluster.coordinators if it is not stable)

    with ThreadPoolExecutor(3) as pool:
        loads = [pool.submit(repeat, step) for step in (insert, transfer, read)]
        try:
            while_a_job_runs(lambda: (spot().reclaim(2).join(), cluster.add_coordinator()))
            while_a_job_runs(lambda: (cluster.workers[0].kill(), cluster.add_worker()))
            zombie = spot()
            while_a_job_runs(lambda: (zombie.freeze(), time.sleep(6), zombie.thaw()))
            while_a_job_runs(lambda: spot().kill())
            while_a_job_runs(lambda: None)
        finally:
            stop.set()
        for load in loads:
            load.result()
    wait_until(lambda: max(files_and_snapshots(place.client, f"w.{place.schema}.t")) <= 20, "upkeep", timeout=180)
    assert place.run("SELECT count(*), sum(v) FROM t") == [(20 + done["inserts"], 0)]
    folder = on_disk(place.iceberg("t").location())
    wait_until(lambda: len(matches(folder, "data/**/*.parquet")) <= 60, "the replaced files to go", timeout=180)


def test_a_statement_whose_acceptance_is_held_up_does_not_fail_for_a_compaction(new_cluster, services, s3):
    with Trap(s3.endpoint) as trap, ThreadPoolExecutor(1) as pool:
        settings = {"catalog": f"w=warehouse:{s3.new_url()}"}
        cluster = new_cluster(None, **services | {"env": s3_env(trap.url)}, coordinator=settings).start(1, 1)
        place = Place(cluster.client(), "w", "")
        place.run(f"CREATE TABLE t (n) WITH ({tended()}) AS VALUES 1, 2")
        place.run("INSERT INTO t VALUES 3")
        note = trap.catch("^PUT .*/writes/held", "after")
        update = pool.submit(place.run, "UPDATE t SET n = 9 WHERE n = 1", id="held")
        note.wait()
        assert place.run("ALTER TABLE t EXECUTE optimize(automatic => true)") == [(3,)]
        note.release()
        assert update.result() == [(1,)]
        assert place.run("SELECT n FROM t ORDER BY n") == [(2,), (3,), (9,)]


def test_a_statement_that_is_slow_to_reach_the_ledger_does_not_fail_for_a_job(new_cluster, etcd, tmp_path):
    def compact_before_its_acceptance():
        slow.freeze()
        counts.extend(own.run("ALTER TABLE t EXECUTE optimize(automatic => true)"))
        threading.Timer(1, slow.thaw).start()

    with Relay(etcd.members[0].endpoint) as relay:
        ledger, counts = etcd.new_url(), []
        cluster = new_cluster(None, ledger=ledger, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
        own = Place(cluster.client(), "w", "")
        own.run(f"CREATE TABLE t (n) WITH ({tended()}) AS VALUES 1, 2")
        own.run("INSERT INTO t VALUES 3")
        slow = cluster.add_coordinator(ledger=f"etcd://{relay.endpoint}/{ledger.rpartition('/')[2]}")
        cluster.wait_ready()
        # The acceptance is the first request that names this key.
        relay.before[b"owner/held_up"] = compact_before_its_acceptance

        updated = Client([slow.url]).query(f"UPDATE w.{own.schema}.t SET n = 9 WHERE n = 1", id="held_up").rows

        assert (counts, updated) == ([(3,)], [(1,)])
        assert own.run("SELECT n FROM t ORDER BY n") == [(2,), (3,), (9,)]


def test_a_running_query_keeps_its_files_until_it_ends(new_cluster, services, s3, proxy):
    settings = {"catalog": f"w=warehouse:{s3.new_url()}", "sweep_seconds": 1}
    uncached = {"cache_memory": 0, "cache_disk": 0, "cores": 4}
    cluster = new_cluster(None, **services, worker_env=proxy.env, coordinator=settings, worker=uncached).start(1, 1)
    place = Place(cluster.client(), "w", "")
    place.run("CREATE TABLE t (n int)")
    for n in range(20):
        place.run(f"INSERT INTO t VALUES {n}")
    place.run("CREATE TABLE slow AS SELECT 5 AS m")
    [(path,)] = place.run('SELECT file_path FROM "slow$files"')
    proxy.hold(path.rsplit("/", 1)[1])
    query = place.submit("SELECT sum(n * m) FROM t, slow")["id"]
    place.run(f"ALTER TABLE t SET PROPERTIES {tended(1000)}")
    shape = lambda: files_and_snapshots(place.client, f"w.{place.schema}.t")  # noqa: E731
    # The snapshot that it reads, and the two after it.
    wait_until(lambda: shape() == (1, 3), "a compaction and an expiry", timeout=120)
    cluster.workers[0].kill()
    cluster.add_worker()
    proxy.release()
    assert place.client.result(query).rows == [(950,)]
    wait_until(lambda: shape() == (1, 1), "the next expiry", timeout=120)
