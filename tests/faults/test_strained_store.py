"""Recovery asks little of the store, and waits for one that gives no data."""

import signal

import pytest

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
