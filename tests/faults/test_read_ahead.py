"""Workers fetch for stages that have yet to be defined, and keep columns for a query's other scans. Whatever then
happens to them, to the query or to the files, the answer is right and the memory comes back."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, Oracle, wait_until
from harness.system.process import free_port

FILES, FILE_ROWS, KEYS = 24, 40_000, 10_000
SIZES = {"split_bytes": "1MiB", "single_task_bytes": "256KiB"}
COLD = {"cores": 2, "cache_memory": 0, "cache_disk": 0}
JOIN = "SELECT kind, sum(amount), count(*) FROM lines JOIN parts USING (part) WHERE kind < 3 GROUP BY 1"
TWO_SCANS = """SELECT count(*) FROM lines JOIN (SELECT part, max(amount) AS most FROM lines GROUP BY 1) t USING (part)
WHERE amount > most / 2"""


def write_tables(folder: Path, seed: int) -> Path:
    rng = np.random.default_rng(seed)
    for table in ("lines", "parts"):
        (folder / table).mkdir(parents=True)
    for number in range(FILES):
        lines = {"part": rng.integers(0, KEYS, FILE_ROWS), "amount": rng.integers(0, 1 << 40, FILE_ROWS)}
        pq.write_table(pa.table(lines), folder / f"lines/{number}.parquet", row_group_size=FILE_ROWS // 2)
    pq.write_table(pa.table({"part": range(KEYS), "kind": np.arange(KEYS) % 10}), folder / "parts/0.parquet")
    return folder


@pytest.fixture
def tables(tmp_path) -> Path:
    return write_tables(tmp_path / "tables", 0)


@pytest.fixture
def url(tables, s3) -> str:
    return s3.upload(tables)


@pytest.fixture
def cluster(new_cluster, url, services, proxy) -> Cluster:
    """Every worker must be asked to read ahead, and one that is warming up is not.

    One that starts before the coordinators finds no peers, and skips its warm-up.
    """
    cluster = new_cluster(url, **services, worker_env=proxy.env, coordinator=SIZES, worker=COLD)
    ports = [free_port(), free_port()]
    for _ in range(3):
        cluster.add_worker(join=",".join(f"http://127.0.0.1:{port}" for port in ports))
    for port in ports:
        cluster.add_coordinator(port=port)
    cluster.wait_ready()
    return cluster


def total(cluster: Cluster, metric: str) -> float:
    return sum(worker.metric(metric) for worker in cluster.workers)


def size_of_lines(tables: Path) -> int:
    return sum(file.stat().st_size for file in (tables / "lines").iterdir())


def start_and_read_ahead(cluster: Cluster, proxy, tables: Path) -> str:
    """The join's first stage is held up, and the workers have fetched what its second will need."""
    proxy.hold("/parts/")
    query = cluster.client().submit(JOIN)["id"]
    wait_until(lambda: total(cluster, "store_read_bytes_total") > 0.95 * size_of_lines(tables), "the read-ahead")
    assert all(worker.metric("stashed_bytes") for worker in cluster.workers)
    return query


@pytest.mark.parametrize("fault", ["worker killed", "worker drained", "worker added", "owner killed", "cancelled"])
def test_a_fault_between_the_read_ahead_and_its_stage(fault, cluster, proxy, tables):
    query, client = start_and_read_ahead(cluster, proxy, tables), cluster.client()
    {
        "worker killed": lambda: cluster.workers[0].kill(),
        "worker drained": lambda: cluster.workers[0].reclaim(2).join(),
        "worker added": lambda: (cluster.add_worker(), cluster.wait_ready()),
        "owner killed": lambda: cluster.node(client.status(query)["owner"]).kill(),
        "cancelled": lambda: client.cancel(query),
    }[fault]()
    proxy.release()
    if fault != "cancelled":
        Oracle(tables).check(JOIN, client.result(query))
    wait_until(lambda: total(cluster, "stashed_bytes") == 0, "the stashes to be dropped")


def test_what_was_read_ahead_is_never_mixed_with_a_newer_file(cluster, proxy, tables, url, s3, tmp_path):
    query, client = start_and_read_ahead(cluster, proxy, tables), cluster.client()
    s3.upload(write_tables(tmp_path / "newer", 1) / "lines", f"{url}/lines")
    cluster.workers[0].kill()
    proxy.release()
    assert client.wait_ended(query)["error"]["code"] == "SNAPSHOT_GONE"


@pytest.mark.repeats_work
def test_a_table_that_is_scanned_twice_is_fetched_once_by_each_query(cluster, tables):
    client, oracle = cluster.client(), Oracle(tables)
    for _ in range(2):
        before = total(cluster, "store_read_bytes_total")
        oracle.check(TWO_SCANS, result := client.query(TWO_SCANS))
        client.wait_ended(result.id)
        scanned = sum(stage["metrics"]["scanned_bytes"] for stage in client.profile(result.id).stages)
        assert scanned > 1.9 * size_of_lines(tables)
        # Footers, and tasks that were stolen, come on top.
        assert 0.95 < (total(cluster, "store_read_bytes_total") - before) / size_of_lines(tables) < 1.7
