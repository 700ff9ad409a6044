"""A worker that is slow but alive is found by its work, and a sound one is not blamed for it."""

from collections.abc import Iterator

import pytest

from harness import Client, Cluster, wait_until
from harness.cluster.illness import SLOWNESSES, Patient, ahead_of_other_programs
from harness.system.network import Network

# Every worker sends and receives some megabytes for it, in few replies. Cut into crumbs, they would take
# an unoptimized build as long on any link, and the worker would not be slow.
SETTINGS = {"single_task_bytes": 0}
SHUFFLE = """SELECT l_shipmode, count(*), max(l_comment) FROM (
    SELECT l_shipmode, l_comment, row_number() OVER (PARTITION BY l_partkey ORDER BY l_orderkey, l_linenumber) AS n
    FROM lineitem) WHERE n % 7 = 3 GROUP BY 1"""

pytestmark = pytest.mark.repeats_work


def symptoms(cluster: Cluster) -> dict[str, str]:
    nodes = Client(cluster.urls()).nodes()
    return {id: node["set_aside"]["symptom"] for id, node in nodes.items() if node.get("set_aside")}


@pytest.fixture
def ward(tmp_path, tpch) -> Iterator[tuple[Cluster, Patient]]:
    with (
        Network(tmp_path) as network,
        Cluster(tmp_path, tpch, network=network, coordinator=SETTINGS, worker={"cores": 1}) as cluster,
    ):
        with ahead_of_other_programs():
            patient = Patient(cluster.start(coordinators=1, workers=3))
        cluster.wait_ready()
        yield cluster, patient


def work_until(condition, what: str, cluster: Cluster, oracle) -> None:
    def after_a_query() -> bool:
        oracle.check(SHUFFLE, cluster.client().query(SHUFFLE))
        return condition()

    wait_until(after_a_query, what)


@pytest.mark.parametrize("slowness", SLOWNESSES)
def test_a_slow_worker_gets_no_tasks_until_it_has_recovered(slowness, ward, tpch_oracle):
    cluster, patient = ward

    def finished() -> float:
        return patient.node.metric('attempts_total{end="finished"}')

    with patient.suffering(slowness):
        expected = {patient.node.id: SLOWNESSES[slowness]}
        work_until(lambda: symptoms(cluster) == expected, "it alone to be set aside", cluster, tpch_oracle)
        wait_until(lambda: patient.node.metric("running_attempts") == 0, "its last attempts to end")
        idle_at = finished()
        tpch_oracle.check(SHUFFLE, cluster.client().query(SHUFFLE))
        assert finished() == idle_at
    work_until(lambda: finished() > idle_at, "it to be given work again", cluster, tpch_oracle)
    assert patient.node.id not in symptoms(cluster)


def test_a_fleet_whose_links_are_all_thin_keeps_its_workers(ward, tpch_oracle):
    cluster, _ = ward
    for worker in cluster.workers:
        worker.host.cap_bandwidth(50)

    for _ in range(8):
        tpch_oracle.check(SHUFFLE, cluster.client().query(SHUFFLE))

    assert cluster.coordinators[0].events("worker_set_aside") == 0
