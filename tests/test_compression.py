"""By default a shuffle is compressed over a slow network, and not within one machine."""

from harness import Cluster, Oracle
from harness.cluster import DISTRIBUTE
from harness.system.network import Network
from harness.workloads.stalled import WIDE_SHUFFLE

# Large partitions make replies long enough to measure the link by.
SETTINGS = DISTRIBUTE | {"split_bytes": "4MiB", "partition_bytes": "64MiB"}
MBIT = 100
# The table does not lie in the order of this key, so every row is shuffled.
SQL = WIDE_SHUFFLE.replace("l_orderkey ORDER BY", "l_partkey ORDER BY l_orderkey,")


def bytes_held(cluster: Cluster, oracle: Oracle) -> float:
    """By a second run, when the workers have seen their network."""
    totals = []
    for _ in range(2):
        oracle.check(SQL, cluster.client().query(SQL))
        totals.append(sum(worker.metric("stored_bytes_total") for worker in cluster.workers))
    return totals[1] - totals[0]


def test_only_a_slow_network_is_worth_compressing_for(new_cluster, tmp_path, tpch, tpch_oracle):
    on_loopback = bytes_held(new_cluster(tpch, coordinator=SETTINGS).start(workers=2), tpch_oracle)

    with Network(tmp_path) as net, Cluster(tmp_path / "hosts", tpch, coordinator=SETTINGS, network=net) as cluster:
        for worker in cluster.start(workers=2).workers:
            worker.host.cap_bandwidth(MBIT)

        assert bytes_held(cluster, tpch_oracle) < 0.75 * on_loopback
        assert 0 < max(worker.metric("link_bytes_per_second") for worker in cluster.workers) < 2 * MBIT * 1e6 / 8
