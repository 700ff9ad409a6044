"""Under each durability setting, every kind of loss costs time and no query."""

import pytest

from harness.cluster import DISTRIBUTE


@pytest.mark.parametrize("durability", ["restart", "lineage", "drain", "write-through", "adaptive"])
def test_nodes_go_in_every_way_under_load(durability, new_cluster, tpch_on_s3, services, new_load):
    # So short that outputs are saved behind even by these queries.
    worker = {"write_behind_after_ms": 50}
    cluster = new_cluster(tpch_on_s3, **services, coordinator=DISTRIBUTE | {"durability": durability}, worker=worker)
    cluster.start(coordinators=2, workers=4)

    with new_load(cluster).running() as load:
        for inflict in (lambda node: node.reclaim(2).join(), lambda node: node.kill(), lambda node: node.vanish()):
            inflict(cluster.workers[0])
            cluster.add_worker()
            load.advances()
            cluster.add_coordinator()
            inflict(cluster.coordinators[0])
            load.advances()
        zombie = cluster.workers[0]
        zombie.freeze()
        cluster.wait_until_gone(zombie)
        zombie.thaw()
        cluster.wait_ready()

    assert load.total("tasks_rerun") > 0
    assert load.total("takeovers") > 0
