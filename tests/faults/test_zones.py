"""A query's shuffles stay in one zone, and losing that zone costs only time."""

import re

import pytest

from harness import Cluster, wait_until
from harness.cluster import DISTRIBUTE
from harness.services.metadata import ZONES, MetadataService
from harness.workloads.stalled import WIDE_SHUFFLE


def start_in_zones(cluster: Cluster) -> Cluster:
    cluster.add_coordinator()
    for zone in "aabb":
        cluster.add_worker(zone=zone)
    cluster.wait_ready()
    return cluster


def test_a_shuffle_stays_in_one_zone(new_cluster, tpch, tpch_oracle):
    client = start_in_zones(new_cluster(tpch, coordinator=DISTRIBUTE)).client()

    result = client.query(WIDE_SHUFFLE)

    tpch_oracle.check(WIDE_SHUFFLE, result)
    status = client.wait_ended(result.id)
    assert status["bill"]["cross_zone_bytes"] < status["stats"]["shuffled_bytes"] / 50


def test_bytes_between_zones_are_billed(new_cluster, tpch):
    free = {f"price_per_{what}": 0 for what in ("core_hour", "million_gets", "million_puts")}
    coordinator = DISTRIBUTE | free | {"span_zones_after_seconds": 0, "price_per_cross_zone_gb": 1000}
    client = start_in_zones(new_cluster(tpch, coordinator=coordinator)).client()

    result = client.query(f"EXPLAIN ANALYZE {WIDE_SHUFFLE}")

    status = client.wait_ended(result.id)
    bill, shuffled = status["bill"], status["stats"]["shuffled_bytes"]
    # Two of a worker's three peers are in the other zone.
    assert 0.5 * shuffled < bill["cross_zone_bytes"] < 0.85 * shuffled
    assert bill["price"] == pytest.approx(bill["cross_zone_bytes"] / 1e6)
    text = "\n".join(line for (line,) in result.rows)
    assert "from other zones" in text
    assert sum(map(float, re.findall(r"price ([\d.]+)]", text))) == pytest.approx(bill["price"], rel=0.1)
    by_user = "SELECT sum(cross_zone_bytes) FROM system.runtime.queries WHERE state = 'complete' GROUP BY \"user\""
    assert client.query(by_user).rows == [(bill["cross_zone_bytes"],)]


def test_a_query_outlives_its_whole_zone(stalled_scan, tpch_oracle):
    scan = stalled_scan("lineage", zone="a")
    neighbour = scan.cluster.add_worker(zone="a")
    others = {scan.cluster.add_worker(zone="b").id for _ in range(2)}
    scan.cluster.wait_ready()

    scan.holder.vanish()
    neighbour.vanish()

    assert scan.finish(tpch_oracle) >= scan.won
    assert others <= {attempt.worker for attempt in scan.client.profile(scan.query).where(end="won")}
    assert scan.cluster.coordinators[0].events("zone_left") == 1


def test_a_query_that_spans_the_zones_outlives_a_zombie_in_its_first(stalled_scan, tpch_oracle):
    scan = stalled_scan("lineage", coordinator={"span_zones_after_seconds": 0}, zone="a")
    owner = scan.cluster.coordinators[0]
    others = {scan.cluster.add_worker(zone=zone).id for zone in "bc"}
    scan.cluster.wait_ready()

    scan.holder.freeze()
    wait_until(lambda: owner.events("rebuild_launched"), "its outputs to be made again")
    scan.holder.thaw()

    scan.finish(tpch_oracle)
    assert others <= {attempt.worker for attempt in scan.client.profile(scan.query).where(end="won")}
    assert owner.events("zones_spanned") == 1
    assert scan.client.status(scan.query)["bill"]["cross_zone_bytes"] > 0


@pytest.mark.parametrize("cloud", ZONES)
def test_a_worker_learns_its_zone_from_its_cloud(cloud, new_cluster, tpch):
    with MetadataService(cloud) as metadata:
        cluster = new_cluster(tpch, worker={"notice_source": cloud, "metadata_url": metadata.url}).start(1, 1)
        cluster.add_worker(zone="given")

        def zones() -> list:
            return cluster.client().query("SELECT zone FROM system.runtime.nodes WHERE role = 'worker'").rows

        wait_until(lambda: sorted(zones()) == sorted([(ZONES[cloud],), ("given",)]), "both zones to be listed")
