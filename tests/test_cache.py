"""Table data on the workers' disks."""

from harness import tpc, wait_until
from harness.cluster import DISTRIBUTE

SQL = tpc.queries("tpch")["q06"]
ON_DISK_ONLY = {"cache_memory": 0}


def test_a_new_worker_warms_up_its_cache_and_a_damaged_one_is_a_miss(new_cluster, tpch_on_s3, services, tpch_oracle):
    options = {"coordinator": DISTRIBUTE, "worker": ON_DISK_ONLY}
    cluster = new_cluster(tpch_on_s3, **services, **options).start(workers=1)
    client, first = cluster.client(), cluster.workers[0]

    def bytes_read_for_a_query(worker) -> float:
        before = worker.metric("store_read_bytes_total")
        tpch_oracle.check(SQL, client.query(SQL))
        return worker.metric("store_read_bytes_total") - before

    cold = bytes_read_for_a_query(first)
    cached = wait_until(lambda: first.metric("cached_disk_bytes"), "the first worker's cache")

    newcomer = cluster.add_worker()
    wait_until(lambda: newcomer.metric("cached_disk_bytes") >= cached, "the warm-up")
    assert newcomer.metric("running_attempts") == newcomer.metric("task_cpu_seconds_total") == 0

    first.kill()
    for file in newcomer.data_dir.glob("*/cache/*"):
        file.write_bytes(bytes(file.stat().st_size))
    assert bytes_read_for_a_query(newcomer) > cold / 4


def test_a_miss_is_read_from_a_peer_unless_its_copy_is_damaged(new_cluster, tpch_on_s3, services, tpch_oracle):
    options = {"coordinator": DISTRIBUTE, "worker": ON_DISK_ONLY}
    cluster = new_cluster(tpch_on_s3, **services, **options).start(workers=2)
    client, (reader, peer) = cluster.client(), cluster.workers

    def ask_without_cache() -> None:
        for file in reader.data_dir.glob("*/cache/*"):
            file.unlink(missing_ok=True)
        tpch_oracle.check(SQL, client.query(SQL))

    def has_read_from_peer() -> bool:
        ask_without_cache()
        return reader.metric("peer_cache_bytes_total") > 100_000

    # The peer gets the reader's share of the table too.
    reader.freeze()
    tpch_oracle.check(SQL, client.query(SQL))
    reader.thaw()
    cluster.wait_ready()
    wait_until(has_read_from_peer, "a read of the peer cache")

    for file in peer.data_dir.glob("*/cache/*"):
        file.write_bytes(bytes(file.stat().st_size))
    ask_without_cache()

    peer.freeze()
    ask_without_cache()
