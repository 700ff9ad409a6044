"""Wall clocks need not agree: a node whose clock is a day off expires, fails and deletes nothing for it."""

import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Client, Cluster, Node, tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.system.process import starved_seconds

SHIFT = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += 3600 * atol(getenv("SHIFT_HOURS"));
    return failed;
}
"""
SQL = "SELECT o_orderkey, o_comment FROM orders WHERE o_orderkey < 20000"
# How far the ledger's clock may be ahead of real time: 2 s for a coordinator that wakes, and a heartbeat or two.
CLOCK_SLACK_SECONDS = 3


@pytest.fixture(params=[25, -25], ids=["ahead", "behind"])
def add_skewed(request, tmp_path) -> Callable[..., Node]:
    """Adds a node whose clock is wrong."""
    library = tmp_path / "shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SHIFT, text=True, check=True)

    def add(cluster: Cluster, role: str = "coordinator", **settings) -> Node:
        cluster.env[role] = {"LD_PRELOAD": str(library), "SHIFT_HOURS": str(request.param)}
        node = getattr(cluster, f"add_{role}")(**settings)
        cluster.env[role] = None
        return node

    return add


def sweep_twice(cluster: Cluster, ended: str) -> None:
    for _ in range(2):
        (late := cluster.folder / "store" / "pages" / ended / "s9-t9-e1-a9").write_text("late")
        wait_until(lambda late=late: not late.exists(), "a sweep")


@pytest.mark.parametrize("collector", ["skewed", "sound"])
def test_no_result_expires_early(new_cluster, tpch, add_skewed, collector):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1})
    # The stable one collects, and passes its queries on.
    skewed = add_skewed(cluster, stable=collector == "skewed")
    sound = cluster.add_coordinator(stable=collector == "sound")
    cluster.start(0, 1)
    result = cluster.client().query(SQL)
    # It may be part of an acceptance that is still being written.
    (young := cluster.folder / "store" / "records" / "coming" / ("ab" * 32)).parent.mkdir(parents=True)
    young.write_text("record")

    sweep_twice(cluster, result.id)
    for node in skewed, sound:
        assert Client([node.url]).status(result.id)["state"] == "complete"
        assert Client([node.url]).result(result.id).table == result.table
    assert young.exists()


@pytest.mark.parametrize("successor", ["skewed", "sound"])
def test_a_takeover_does_not_use_up_the_time_limit(new_cluster, tpch, add_skewed, successor):
    cluster = new_cluster(tpch)
    nodes = {"sound": cluster.add_coordinator(), "skewed": add_skewed(cluster)}
    survivor = nodes.pop(successor)
    [owner] = nodes.values()
    query = Client([owner.url]).submit("SELECT count(*) FROM nation WHERE n_name > 'B'")["id"]
    owner.kill()

    client = cluster.client()
    client.wait_for(query, lambda status: status["owner"] == survivor.id, "a takeover")
    cluster.add_worker()
    assert client.result(query).rows == [(23,)]
    assert client.status(query)["elapsed_ms"] < 600_000


def test_limits_and_expiry_still_come_when_only_a_skewed_coordinator_is_left(new_cluster, tpch, add_skewed):
    cluster = new_cluster(tpch, coordinator={"time_limit_seconds": 3}).start(1, 0)
    client, began = cluster.client(), time.monotonic()
    query = client.submit("SELECT count(*) FROM nation WHERE n_name > 'B'")["id"]
    cluster.coordinators[0].kill()
    successor = add_skewed(cluster)
    starting_seconds = time.monotonic() - began

    status = client.wait_ended(query)
    assert "time limit" in status["error"]["message"]
    assert 3 <= status["elapsed_ms"] / 1000 < time.monotonic() - began + CLOCK_SLACK_SECONDS
    assert status["elapsed_ms"] / 1000 < starting_seconds + 30 + starved_seconds(successor.pid)

    # The retention is short only from here on, so that the status cannot expire before it has been read.
    successor.kill()
    last, began = add_skewed(cluster, retention_seconds=5), time.monotonic()

    def has_expired() -> bool:
        waited = time.monotonic() - began
        is_gone = client.request("GET", f"/v1/queries/{query}").status == 410
        assert is_gone or waited < 30 + starved_seconds(last.pid)
        return is_gone

    wait_until(has_expired, "its expiry")


def test_the_ledgers_scratch_files_age_by_the_clock_that_dates_them(new_cluster, tpch, add_skewed):
    cluster = new_cluster(tpch, coordinator={"sweep_seconds": 1})
    add_skewed(cluster)
    young, old = (cluster.folder / "ledger" / "scratch" / f".holdfast-{name}" for name in ("young", "old"))

    def plant(path: Path, age: float) -> None:
        (new := cluster.folder / "new").touch()
        os.utime(new, (time.time() - age,) * 2)
        new.rename(path)

    # It stays young however slow this test is.
    plant(young, -3600)
    for _ in range(2):
        plant(old, 60)
        wait_until(lambda: not old.exists(), "a sweep")
    assert young.exists()


def test_skewed_workers_work_drain_and_die_like_others(new_cluster, tpch, add_skewed, history, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"time_limit_seconds": 600}).start(1, 0)
    leaving, lost, _ = (add_skewed(cluster, "worker") for _ in range(3))
    cluster.wait_ready()
    client = cluster.client(history=history)
    sql = tpc.queries("tpch")["q09"]
    queries = [client.submit(sql)["id"] for _ in range(8)]
    wait_until(lambda: all(it.metric('attempts_total{end="finished"}') for it in (leaving, lost)), "both to work")

    lost.kill()
    leaving.notice(30)
    cluster.add_worker()

    for query in queries:
        tpch_oracle.check(sql, client.result(query, acknowledge=True))
    assert leaving.process.wait() == 0


def test_coordinators_write_one_table_in_turn(new_cluster, tpch, add_skewed, tmp_path):
    cluster = new_cluster(tpch, coordinator={"catalog": [f"local=warehouse:{tmp_path / 'warehouse'}"]})
    nodes = [add_skewed(cluster), cluster.add_coordinator()]
    cluster.start(0, 1)
    clients = [Client([node.url]) for node in nodes]
    for first, second in (clients, reversed(clients)):
        first.query("CREATE OR REPLACE TABLE local.default.t AS SELECT 1 AS n")
        second.query("INSERT INTO local.default.t VALUES 2")
        first.query("INSERT INTO local.default.t VALUES 4")
        assert second.query("SELECT sum(n) FROM local.default.t").rows == [(7,)]


def test_a_snapshot_has_the_time_of_the_store_and_not_of_its_coordinator(new_cluster, tpch, add_skewed, tmp_path):
    cluster = new_cluster(tpch, coordinator={"catalog": [f"local=warehouse:{tmp_path / 'warehouse'}"]})
    client, began = Client([add_skewed(cluster).url]), time.time()
    cluster.start(0, 1)
    client.query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    client.query("INSERT INTO local.default.t VALUES 2")
    times = client.query('SELECT to_unixtime(committed_at) FROM local.default."t$snapshots"').rows
    assert [began - 1 < at < time.time() + 1 for (at,) in times] == [True, True]


def test_snapshots_expire_by_the_time_of_the_store(new_cluster, tpch, add_skewed, tmp_path):
    cluster = new_cluster(tpch, coordinator={"catalog": [f"local=warehouse:{tmp_path / 'warehouse'}"]})
    client = Client([add_skewed(cluster).url])
    cluster.start(0, 1)
    client.query("CREATE TABLE local.default.t AS SELECT 1 AS n")
    client.query("INSERT INTO local.default.t VALUES 2")
    for threshold, left in ("1h", 2), ("0s", 1):
        client.query(f"ALTER TABLE local.default.t EXECUTE expire_snapshots(retention_threshold => '{threshold}')")
        assert client.query('SELECT count(*) FROM local.default."t$snapshots"').rows == [(left,)]


def test_a_coordinator_that_wakes_ages_nothing_that_its_replacement_began(new_cluster, tpch):
    seconds = 14
    cluster = new_cluster(tpch, coordinator={"retention_seconds": seconds, "time_limit_seconds": seconds})
    old = cluster.add_coordinator(stable=True)
    old.freeze()
    time.sleep(seconds + 4)
    new = cluster.add_coordinator()
    client, began = Client([new.url]), time.monotonic()
    ended, waiting = (client.submit(SQL)["id"] for _ in range(2))
    client.cancel(ended)
    # It can move the clock only within 2 s of its replacement's start, so nothing may be waited for first.
    old.thaw()
    cluster.wait_ready()
    # The heartbeat from before the pause still counts as "active". A new one comes within this time.
    time.sleep(1)
    new.kill()

    # What the replacement began is now up to the one that woke.
    client = Client([old.url])
    assert client.wait_ended(waiting)["elapsed_ms"] < (time.monotonic() - began + CLOCK_SLACK_SECONDS) * 1000
    assert time.monotonic() - began > seconds - CLOCK_SLACK_SECONDS
    wait_until(lambda: client.request("GET", f"/v1/queries/{ended}").status == 410, "its expiry")
    assert time.monotonic() - began > seconds


@pytest.mark.parametrize("limit", ["query_max_run_time", "query_max_execution_time"])
@pytest.mark.parametrize("owner", ["stays", "is lost"])
def test_a_coordinator_that_wakes_as_its_replacement_starts_shortens_no_time_limit(new_cluster, tpch, limit, owner):
    """The clock is hurried only if it wakes within 2 s of the start."""
    seconds, cluster = 10, new_cluster(tpch, coordinator={"takeover_after_ms": 60_000})
    old = cluster.add_coordinator()
    old.freeze()
    time.sleep(3)
    new, began = cluster.add_coordinator(), time.monotonic()
    query = Client([new.url]).submit(SQL, limits={limit: f"{seconds}s"})["id"]
    old.thaw()
    if owner == "is lost":
        new.kill()

    assert cluster.client().wait_ended(query)["error"]["code"] == "EXCEEDED_TIME_LIMIT"
    assert time.monotonic() - began >= seconds
