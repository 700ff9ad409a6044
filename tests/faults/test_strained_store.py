"""Recovery asks little of the store, and waits for one that gives no data."""

import signal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Oracle
from harness.cluster import DISTRIBUTE, NO_OVERLAP
from harness.known_issues import happens
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.workloads.stalled import StalledScan


@pytest.mark.parametrize("restore_for_readers", [10_000, 1], ids=["read directly", "restored"])
def test_saved_outputs_outlast_a_store_that_has_names_and_no_data(
    restore_for_readers, tmp_path, new_cluster, tpch, tpch_oracle, etcd, history
):
    with S3(tmp_path / "s3") as s3, StoreProxy(tmp_path, s3.endpoint) as proxy:
        proxy.mirror(tables := s3.upload(tpch), tpch)
        cluster = new_cluster(tables, ledger=etcd.new_url(), store=s3.new_url(), env=s3.env, worker_env=proxy.env)
        settings = {"restore_for_readers": restore_for_readers}
        scan = StalledScan(cluster, s3, proxy, history, "adaptive", settings, write_behind_after_ms=200)
        scan.wait_until_saved()
        scan.add_workers()
        for volume in s3.volumes:
            volume.signal(signal.SIGSTOP)
        scan.holder.kill()
        proxy.release()
        has_lost = happens(lambda: cluster.coordinators[0].events("store_copy_lost"), 40)
        for volume in s3.volumes:
            volume.signal(signal.SIGCONT)
        scan.finish(tpch_oracle)

        assert not has_lost


def test_a_few_readers_do_not_each_ask_the_store_for_every_small_output(new_cluster, tables, s3, services, proxy):
    sql = "SELECT count(*), max(n) FROM (SELECT k, count(*) AS n FROM facts GROUP BY k)"
    (tables / "facts").mkdir()
    for name, rows in {"first": 400_000, "last": 1000}.items():
        keys = pa.table({"k": [row * 7919 % 200_003 for row in range(rows)]})
        pq.write_table(keys, tables / "facts" / f"{name}.parquet", row_group_size=1000)
    settings = {"durability": "write-through", "split_bytes": "4KiB", "partition_bytes": "1MiB"}
    cluster = new_cluster(
        s3.upload(tables),
        **services,
        worker_env=proxy.env,
        coordinator=DISTRIBUTE | NO_OVERLAP | settings,
        worker={"cores": 4},
    ).start(1, 1)
    client = cluster.client()
    proxy.hold("/facts/last.parquet")
    query = client.submit(sql)["id"]
    client.wait_for(query, lambda status: status["stats"]["tasks_finished"] >= 390)
    before = proxy.count("GET")

    cluster.workers[0].kill()
    proxy.release()
    cluster.add_worker()

    Oracle(tables).check(sql, client.result(query))
    assert 2 <= client.profile(query).stages[1]["tasks"] < 64
    # Direct reads would take two requests for each output and reader.
    assert proxy.count("GET") - before < 2 * 400
