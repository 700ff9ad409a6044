"""Under each durability setting, every kind of loss costs time and no query."""

import threading
import time

import pytest

from harness.cluster import DISTRIBUTE

MOST_COORDINATORS_LOST = 12
# These queries are so short that an owner may have none when it goes, or end them before a peer can claim them. After
# so many such losses, the workers stand still around each further one, for too short a time to be suspected.
LOSSES_WITHOUT_A_PAUSE = 4
PAUSE_SECONDS = 0.3


@pytest.mark.parametrize("durability", ["restart", "lineage", "drain", "write-through", "adaptive"])
def test_nodes_go_in_every_way_under_load(durability, new_cluster, tpch_on_s3, services, new_load):
    # So short that outputs are saved behind even by these queries.
    worker = {"write_behind_after_ms": 50}
    cluster = new_cluster(tpch_on_s3, **services, coordinator=DISTRIBUTE | {"durability": durability}, worker=worker)
    cluster.start(coordinators=2, workers=4)
    lose_nodes_under_load(cluster, new_load)


def test_nodes_go_while_queries_prove_long(new_cluster, tpch_on_s3, services, new_load):
    # So little that these queries count as long, from the middle of their first tasks.
    cluster = new_cluster(tpch_on_s3, **services, coordinator=DISTRIBUTE | {"long_after_ms": 5})
    cluster.start(coordinators=2, workers=4)
    lose_nodes_under_load(cluster, new_load)
    assert sum(coordinator.events("long_launched") for coordinator in cluster.coordinators) > 0


def lose_nodes_under_load(cluster, new_load) -> None:
    with new_load(cluster).running() as load:
        for inflict in (lambda node: node.reclaim(2).join(), lambda node: node.kill(), lambda node: node.vanish()):
            inflict(cluster.workers[0])
            cluster.add_worker()
            load.advances()
            lose_an_owner(cluster, load, inflict)
        zombie = cluster.workers[0]
        zombie.freeze()
        cluster.wait_until_gone(zombie)
        zombie.thaw()
        cluster.wait_ready()

    assert load.total("recovery_attempts") > 0
    assert load.total("wasted_ms") > 0
    assert load.total("takeovers") > 0


def lose_an_owner(cluster, load, inflict) -> None:
    """Loses coordinators until one had a query to leave behind. The answers are checked whether it had or not."""
    for loss in range(MOST_COORDINATORS_LOST):
        cluster.add_coordinator()
        if loss >= LOSSES_WITHOUT_A_PAUSE:
            hold_queries_open(cluster)
        if load.takeovers_after(lambda: inflict(cluster.coordinators[0])):
            return
    pytest.fail("no query was taken over")


def hold_queries_open(cluster) -> None:
    """Freezes the workers until a pause after this returns, and lets queries pile up for a pause before it does."""
    for worker in cluster.workers:
        worker.freeze()
        threading.Timer(2 * PAUSE_SECONDS, worker.thaw).start()
    time.sleep(PAUSE_SECONDS)
