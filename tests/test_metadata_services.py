"""Nodes take the clouds' metadata services as their documentation describes them. These are mocks on loopback."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.services.metadata import ZONES, MetadataService

WEEK = 7 * 86_400


def watching(cloud: str, metadata: MetadataService) -> dict:
    return {"notice_source": cloud, "metadata_url": metadata.url}


def wait_for_polls(metadata: MetadataService, count: int) -> None:
    polls = metadata.polls
    wait_until(lambda: metadata.polls >= polls + count, f"{count} more polls")


@pytest.mark.parametrize(
    ("cloud", "harmless", "harmful"),
    [
        ("azure", ("Redeploy", WEEK), ("Redeploy", 200)),
        ("azure", ("Freeze", 60, 9), ("Freeze", 60, 30)),
        ("aws", ("instance-retirement", WEEK), ("instance-retirement", 200)),
    ],
)
def test_maintenance_is_a_notice_only_if_it_is_near_and_long(cloud, harmless, harmful, new_cluster, tpch):
    with MetadataService(cloud) as metadata:
        metadata.schedule(*harmless)
        cluster = new_cluster(tpch, worker=watching(cloud, metadata)).start(1, 1)
        [worker] = cluster.workers
        wait_for_polls(metadata, 5 if cloud == "aws" else 2)
        assert worker.metric("draining") == 0
        metadata.schedule(*harmful)
        assert worker.process.wait() == 0


def test_auto_scalings_termination_drains_workers_and_coordinators(new_cluster, tpch):
    with MetadataService("aws") as of_worker, MetadataService("aws") as of_coordinator:
        for metadata in (of_worker, of_coordinator):
            metadata.items["autoscaling/target-lifecycle-state"] = "InService"
        roles = {"worker": watching("aws", of_worker), "coordinator": watching("aws", of_coordinator)}
        cluster = new_cluster(tpch, **roles).start(1, 1)
        for metadata, node in ((of_worker, cluster.workers[0]), (of_coordinator, cluster.coordinators[0])):
            metadata.items["autoscaling/target-lifecycle-state"] = "Terminated"
            assert node.process.wait() == 0
            assert '"draining"' in node.process.log.read_text()


def test_a_restart_on_a_doomed_machine_is_no_new_reclaim(new_cluster, tpch):
    with MetadataService("aws") as metadata:
        cluster = new_cluster(tpch, worker=watching("aws", metadata)).start(1, 1)
        [first], [coordinator] = cluster.workers, cluster.coordinators
        metadata.give_notice(120)
        assert first.process.wait() == 0
        wait_until(lambda: coordinator.events("worker_left") == 1, "the goodbye")

        second = cluster.add_worker()
        wait_until(lambda: "has a notice already" in second.process.log.read_text(), "the notice to be found")
        second.process.signal(signal.SIGTERM)
        assert second.process.wait() == 0
        assert second.id not in cluster.client().nodes()
        assert coordinator.events("worker_left") == coordinator.events("worker_draining") == 1


def test_nodes_that_start_during_maintenance_join_once_it_is_put_off(new_cluster, tpch):
    with MetadataService("azure") as metadata, ThreadPoolExecutor() as pool:
        metadata.schedule("Reboot", 100)
        cluster = new_cluster(tpch).start(1, 0)
        coordinator = pool.submit(cluster.add_coordinator, **watching("azure", metadata))
        worker = cluster.add_worker(**watching("azure", metadata))
        logs = cluster.folder / "logs"
        wait_until(lambda: sum("notice already" in it.read_text() for it in logs.iterdir()) == 2, "both to wait")
        assert worker.id not in cluster.client().nodes() and not coordinator.done()

        metadata.schedule("Reboot", WEEK)
        coordinator.result()
        cluster.wait_ready()
        assert cluster.client().query("SELECT count(*) FROM nation").rows == [(25,)]


def test_gke_under_workload_identity_gives_the_zone_late_and_is_no_failing_source(new_cluster, tpch):
    with MetadataService("gcp") as metadata:
        metadata.is_up, metadata.has_workload_identity = False, True
        cluster = new_cluster(tpch, worker=watching("gcp", metadata)).start(1, 1)
        client, [worker] = cluster.client(), cluster.workers
        wait_until(lambda: client.nodes()[worker.id]["notice_source_fails"], "the failure to be shown")
        assert not client.nodes()[worker.id].get("zone")
        sql = "SELECT count(DISTINCT l_orderkey) FROM lineitem"
        rows = client.query(sql).rows

        metadata.is_up = True
        wait_until(lambda: client.nodes()[worker.id].get("zone") == ZONES["gcp"], "the zone")
        wait_for_polls(metadata, 4)
        wait_until(lambda: not client.nodes()[worker.id]["notice_source_fails"], "the recovery to be shown")
        assert client.query(sql).rows == rows
        assert cluster.coordinators[0].events("worker_declared_dead") == 0


def test_the_four_workers_of_a_machine_stay_within_azures_rate(new_cluster, tpch):
    with MetadataService("azure") as metadata:
        cluster = new_cluster(tpch, worker=watching("azure", metadata)).start(1, 4)
        client, workers = cluster.client(), cluster.workers
        wait_until(lambda: all(client.nodes()[it.id].get("zone") == ZONES["azure"] for it in workers), "the zones")

        def is_calm() -> bool:
            throttled = metadata.throttled
            wait_for_polls(metadata, 12)
            return metadata.throttled == throttled

        wait_until(is_calm, "a dozen polls without throttling")
        assert not any(client.nodes()[it.id]["notice_source_fails"] for it in workers)
        metadata.give_notice(30)
        assert [it.process.wait() for it in workers] == [0] * 4
