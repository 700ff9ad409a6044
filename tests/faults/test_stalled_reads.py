"""Reads of tables stop half way, or are wanted by two queries of which one goes away. The answers stay right."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until
from harness.cluster import DISTRIBUTE

NO_CACHES = {"cache_memory": "1MiB", "cache_disk": 0}
WIDEST = "SELECT max(l_comment), sum(l_extendedprice), sum(l_orderkey) FROM lineitem"


def test_a_stalled_body_is_resumed_while_a_worker_dies(new_cluster, tpch_on_s3, services, proxy, new_load):
    cluster = new_cluster(
        tpch_on_s3, **services, worker_env=proxy.env, coordinator=DISTRIBUTE, worker=NO_CACHES
    ).start()
    with new_load(cluster).running() as load:
        proxy.set(stall_every=7)
        cluster.workers[0].kill()
        load.advances()
        wait_until(lambda: all(it.metric("store_resumed_reads_total") >= 10 for it in cluster.workers), "resumed reads")
        proxy.set()


def test_the_rest_of_a_stalled_body_never_comes_from_a_newer_file(tmp_path, new_cluster, s3, services, proxy):
    def write(value: int, url: str | None = None) -> str:
        (tmp_path / "tables/t").mkdir(parents=True, exist_ok=True)
        plain = {"compression": "none", "use_dictionary": False}
        pq.write_table(pa.table({"x": [value] * 50_000}), tmp_path / "tables/t/a.parquet", **plain)
        return s3.upload(tmp_path / "tables", url)

    cluster = new_cluster(tables := write(1), **services, worker_env=proxy.env).start(workers=1)
    client = cluster.client()
    # It leaves the footer in the worker's cache, and not the column.
    assert client.query("SELECT count(random()) FROM t").rows == [(50_000,)]
    proxy.set(stall_every=1)
    query = client.submit("SELECT sum(x + 1) FROM t")["id"]
    wait_until(lambda: proxy.count("stalled"), "half of the column to be read")
    write(2, tables)
    proxy.set()
    assert client.wait_ended(query)["error"]["code"] == "SNAPSHOT_GONE"


@pytest.mark.repeats_work
def test_queries_share_a_read_which_outlasts_the_one_that_began_it(
    new_cluster, tpch_on_s3, services, proxy, tpch_oracle
):
    whole = {"single_task_bytes": "1GiB"}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=whole, worker={"cores": 4})
    client, worker = cluster.start(workers=1).client(), cluster.workers[0]
    client.query("SELECT count(random()) FROM lineitem")
    before = worker.metric("store_read_bytes_total")
    proxy.hold("lineitem")
    first, *others = (client.submit(WIDEST)["id"] for _ in range(4))
    wait_until(lambda: worker.metric("running_attempts") == 4 and proxy.count("held"), "all four to wait for the store")
    client.cancel(first)
    wait_until(lambda: worker.metric("running_attempts") == 3, "the first to stop")
    proxy.release()

    for query in others:
        tpch_oracle.check(WIDEST, client.result(query))
    client.wait_ended(others[0])
    scanned = sum(stage["metrics"]["scanned_bytes"] for stage in client.profile(others[0]).stages)
    # Hedges, and gaps between columns, come on top of one query's bytes.
    assert worker.metric("store_read_bytes_total") - before < 2.5 * scanned
