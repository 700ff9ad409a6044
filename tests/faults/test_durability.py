"""Under each durability setting, every kind of loss costs time and no query."""

import pytest

from harness import wait_until
from harness.cluster import DISTRIBUTE

# An owner may end its queries before a peer can claim them. So many in a row do not happen by chance.
MOST_COORDINATORS_LOST = 12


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
    for _ in range(MOST_COORDINATORS_LOST):
        cluster.add_coordinator()
        if load.takeovers_after(lambda: inflict(owner_of_a_running_query(cluster))):
            return
    pytest.fail("no query was taken over")


def owner_of_a_running_query(cluster):
    def owners() -> list:
        queries = cluster.client().request("GET", "/v1/queries?limit=8").json()["queries"]
        nodes = [cluster.node(query["owner"]) for query in queries if query["state"] == "running"]
        return [node for node in nodes if node.alive]

    return wait_until(owners, "a query to run")[0]
