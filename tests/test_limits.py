"""Passing a limit is a final error, a limit on queries at once only queues, and a result waits for its reader."""

import time

import pytest
import trino

from harness import Client, Cluster, QueryFailed, tpc, wait_until
from harness.cluster.security import Security
from harness.system.files import file_sizes

MIB = 1 << 20
COUNT = "SELECT count(*) FROM nation WHERE n_name > 'B'"
ENDLESS = "SELECT max(a.l_partkey + b.l_suppkey) FROM lineitem a, lineitem b"
ENDLESS_RESULT = "SELECT a.l_partkey, b.l_suppkey FROM lineitem a, lineitem b"
EXPORT = "SELECT l_orderkey, l_comment FROM lineitem"
SMALL_EXPORT = f"{EXPORT} WHERE l_orderkey <= 100000"
HUNGRY = "SELECT count(DISTINCT o_comment) FROM orders"
LIMITS = """
    [[group]]
    name = "analysts"
    users = ["ann", "bob"]
    queries_at_once = 2
    query_max_cpu_time = "1h"

    [[user]]
    name = "bob"
    query_max_cpu_time = "1s"
"""


@pytest.fixture
def cluster(new_cluster) -> Cluster:
    return new_cluster(tpc.tables("tpch", 0.1), coordinator={"sweep_seconds": 1})


def error_of(client: Client, sql: str, **limits: str) -> tuple[str, bool]:
    error = client.wait_ended(client.submit(sql, limits=limits)["id"])["error"]
    return error["code"], error["retryable"]


def stored_bytes(cluster: Cluster) -> int:
    return sum(file_sizes(cluster.folder / "store" / "pages").values())


def test_each_limit_has_its_own_error_that_is_not_retryable(cluster):
    client = cluster.start(1, 1).client()
    assert error_of(client, ENDLESS, query_max_run_time="1s") == ("EXCEEDED_TIME_LIMIT", False)
    assert error_of(client, ENDLESS, query_max_execution_time="1s") == ("EXCEEDED_TIME_LIMIT", False)
    assert error_of(client, ENDLESS, query_max_cpu_time="500ms") == ("EXCEEDED_CPU_LIMIT", False)
    assert error_of(client, EXPORT, query_max_scan_physical_bytes="1MB") == ("EXCEEDED_SCAN_LIMIT", False)
    assert error_of(client, ENDLESS_RESULT, query_max_result_size="20MB") == ("EXCEEDED_RESULT_LIMIT", False)
    for name in ("query_max_memory", "query_max_total_memory", "query_max_memory_per_node"):
        assert error_of(client, HUNGRY, **{name: "1MB"}) == ("MEMORY_LIMIT_EXCEEDED", False)
    assert client.query(HUNGRY, limits={"query_max_memory": "1GB", "query_max_memory_per_node": "1GB"}).rows
    assert client.query(COUNT, limits={"query_max_cpu_time": "1m", "query_max_result_size": "1kB"}).rows == [(23,)]
    with pytest.raises(QueryFailed, match="query_max_cpu_time is a time"):
        client.submit(COUNT, limits={"query_max_cpu_time": "soon"})

    host, port = cluster.urls()[0].removeprefix("http://").split(":")
    cursor = trino.dbapi.connect(host=host, port=int(port), user="ann").cursor()
    cursor.execute("SET SESSION query_max_cpu_time = '300ms'").fetchall()
    with pytest.raises(trino.exceptions.TrinoQueryError, match="EXCEEDED_CPU_LIMIT"):
        cursor.execute(ENDLESS).fetchall()


def test_the_file_limits_a_user_and_queues_a_group_across_coordinators(cluster, tmp_path):
    (tmp_path / "limits.toml").write_text(LIMITS)
    security = Security(tmp_path / "security")
    cluster.settings["coordinator"]["limits"] = tmp_path / "limits.toml"
    cluster.start(2, 1, **security.protect(cluster))
    ann, root = (Client(cluster.urls()[:1], **security.client_options(user)) for user in ("ann", "root"))
    bob = Client(cluster.urls()[1:], **security.client_options("bob"))
    assert error_of(bob, ENDLESS, query_max_cpu_time="1d") == ("EXCEEDED_CPU_LIMIT", False)

    anns = [ann.submit(ENDLESS)["id"] for _ in range(2)]

    def bobs_coordinator_is_idle() -> bool:
        metrics = root.request("GET", "/metrics", url=cluster.urls()[1]).body.decode().splitlines()
        return all(f'holdfast_queries{{state="{state}"}} 0' in metrics for state in ("queued", "running"))

    def is_held_back() -> dict | None:
        # Or this one would wait for his last, and not for Ann's. A place is given up just after the end is shown.
        wait_until(bobs_coordinator_is_idle, "his last query to give up its place")
        status = bob.submit(COUNT)
        return status if status["waiting_for"] == "admission" else None

    # Bob's coordinator learns of them from a heartbeat. Until it has, his queries pass.
    waiting = wait_until(is_held_back, "the limit")
    assert root.query(COUNT).rows == [(23,)]
    assert bob.status(waiting["id"])["state"] == "queued"
    ann.cancel(anns[0])
    assert bob.result(waiting["id"]).rows == [(23,)]


def test_a_result_that_nobody_reads_stops_growing_and_is_deleted_when_cancelled(cluster):
    client = cluster.start(1, 1).client()
    query = client.submit(ENDLESS_RESULT, limits={"result_max_unread_size": "40MB", "query_max_result_size": "1GB"})[
        "id"
    ]
    client.wait_for(query, lambda status: status["waiting_for"] == "reader" and status["waits"]["reader_ms"] > 2000)
    assert 0 < stored_bytes(cluster) < 60 * MIB
    assert client.query(COUNT).rows == [(23,)]

    client.cancel(query)
    wait_until(lambda: stored_bytes(cluster) == 0, "its pages to be deleted")


def test_a_result_pauses_within_a_batch_whose_pages_are_far_larger_than_its_rows(cluster):
    sql = f'SELECT value "{"n" * 50_000}" FROM range(8000)'
    client = cluster.start(1, 1).client()
    query = client.submit(sql, page_rows=1, limits={"result_max_unread_size": "1MB"})["id"]

    status = client.wait_for(query, lambda it: it["state"] == "complete" or it["waiting_for"] == "reader")

    assert status["state"] == "running" and stored_bytes(cluster) < 100 * MIB


def test_a_paused_result_goes_on_as_it_is_read_even_under_a_new_owner(cluster, history):
    cluster.settings["coordinator"] |= {"single_task_bytes": 0, "split_bytes": "1MiB"}
    client = cluster.start(2, 2).client(history=history)
    status = client.submit(EXPORT, page_rows=5000, limits={"result_max_unread_size": "2MB"})
    query = status["id"]
    client.wait_for(query, lambda status: status["waiting_for"] == "reader")
    time.sleep(1)
    assert client.status(query)["state"] == "running"

    cluster.node(status["owner"]).kill()
    assert client.result(query).table.num_rows == 600_572


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_a_paused_result_fails_once_a_page_that_its_reader_lacks_is_lost(cluster, is_acknowledged):
    cluster.settings["coordinator"] |= {"single_task_bytes": 0, "split_bytes": "1MiB"}
    owner, door = (Client([url], patience=60) for url in cluster.start(2, 1).urls())
    query = owner.submit(EXPORT, page_rows=5000, limits={"result_max_unread_size": "2MB"})["id"]
    wait_until(lambda: owner.request("GET", f"/v1/queries/{query}/pages/0").status == 200, "the first page")
    owner.wait_for(query, lambda status: status["waiting_for"] == "reader")
    if is_acknowledged:
        door.acknowledge(query, 0)
    (cluster.folder / "store" / "pages" / query).rename(cluster.folder / "lost")

    page = door.request("GET", f"/v1/queries/{query}/pages/0")

    assert (page.status, page.json()["error"]["code"]) == (503, "OUTPUT_LOST")
    error = owner.status(query)["error"]
    assert (error and error["code"]) == (None if is_acknowledged else "OUTPUT_LOST")


@pytest.mark.parametrize("fault", ["a bad read", "no mount"])
def test_a_paused_result_outlasts_a_fault_that_passes(cluster, fault):
    cluster.settings["coordinator"] |= {"single_task_bytes": 0, "split_bytes": "1MiB"}
    owner, door = (Client([url], patience=60) for url in cluster.start(2, 1).urls())
    query = owner.submit(EXPORT, page_rows=5000, limits={"result_max_unread_size": "2MB"})["id"]
    wait_until(lambda: owner.request("GET", f"/v1/queries/{query}/pages/0").status == 200, "the first page")
    owner.wait_for(query, lambda status: status["waiting_for"] == "reader")
    store, page = cluster.folder / "store", f"/v1/queries/{query}/pages/0"
    if fault == "no mount":
        hidden = [store / "cluster/pairing", store / "pages" / query]
        for number, path in enumerate(hidden):
            path.rename(cluster.folder / f"away-{number}")
        assert door.request("GET", page).status == 503
        for number, path in enumerate(hidden):
            (cluster.folder / f"away-{number}").rename(path)
    else:
        small = owner.query("SELECT l_comment FROM lineitem WHERE l_orderkey < 1500", page_rows=5000).id
        [file] = [path for path in (store / "pages" / small).rglob("*") if path.is_file()]
        sound, page = file.read_bytes(), f"/v1/queries/{small}/pages/0"
        file.write_bytes(sound[:999] + bytes([sound[999] ^ 1]) + sound[1000:])
        assert door.request("GET", page).status == 503
        file.write_bytes(sound)

    assert door.request("GET", page).status == 200 and owner.status(query)["error"] is None


def test_a_result_that_may_leave_nothing_unread_goes_on_for_a_reader_at_any_coordinator(cluster):
    owner, door = cluster.start(2, 1).urls()
    client = Client([door], patience=90)
    query = Client([owner]).submit(SMALL_EXPORT, limits={"result_max_unread_size": "0B"})["id"]
    client.wait_for(query, lambda status: status["waiting_for"] == "reader")

    assert client.result(query).table.num_rows == 100_386


def test_a_broadcast_counts_once_however_many_workers_build_its_table(new_cluster, tables, write_table):
    """Each worker that replaces another builds it again."""
    write_table("dim", "SELECT (hash(range) >> 1)::bigint AS k FROM range(500000)")
    write_table("fact", "SELECT (hash(range * 50) >> 1)::bigint AS k FROM range(2000000)", 50_000)
    settings = {"split_bytes": "256KiB", "filter_bytes": 0, "single_task_bytes": 0}
    client = new_cluster(tables, coordinator=settings, worker={"cores": 1}).start(1, 4).client()

    result = client.query("SELECT count(*) FROM fact JOIN dim USING (k)")

    assert result.rows == [(10_000,)]
    client.wait_ended(result.id)
    profile = client.profile(result.id)
    join = max(profile.stages, key=lambda stage: stage["metrics"]["shared_cpu_us"])
    assert len({attempt.worker for attempt in profile.where(stage=join["id"], end="won")}) > 1
    all_us, builds_us = sum(stage["metrics"]["cpu_us"] for stage in profile.stages), join["metrics"]["shared_cpu_us"]
    assert all_us - builds_us < 1000 * (profile.stats["cpu_ms"] + 1) < all_us - builds_us / 20
