"""Table data on the workers' disks."""

from harness import tpc, wait_until
from harness.cluster import DISTRIBUTE

SQL = tpc.queries("tpch")["q06"]
ON_DISK_ONLY = {"cache_memory": 0}


def test_a_new_worker_inherits_the_cache_and_a_damaged_one_is_a_miss(new_cluster, tpch_on_s3, services, tpch_oracle):
    options = {"coordinator": DISTRIBUTE, "worker": ON_DISK_ONLY}
    cluster = new_cluster(tpch_on_s3, **services, **options).start(workers=1)
    client, first = cluster.client(), cluster.workers[0]

    def bytes_read_for_a_query(worker) -> float:
        before = worker.metric("store_read_bytes_total")
        tpch_oracle.check(SQL, client.query(SQL))
        return worker.metric("store_read_bytes_total") - before

    cold = bytes_read_for_a_query(first)
    cached = wait_until(lambda: first.metric("cached_disk_bytes"), "the first worker's cache")

    heir = cluster.add_worker()
    wait_until(lambda: heir.metric("cached_disk_bytes") >= cached, "the inheritance")
    assert heir.metric("running_attempts") == heir.metric("task_cpu_seconds_total") == 0

    first.kill()
    for file in heir.data_dir.glob("*/cache/*"):
        file.write_bytes(bytes(file.stat().st_size))
    assert bytes_read_for_a_query(heir) > cold / 4
