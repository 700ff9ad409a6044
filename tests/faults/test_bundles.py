"""Many outputs are saved as one object, and each is still found, read and deleted."""

from harness import paths, wait_until
from harness.cluster import DISTRIBUTE

# Outputs then wait a second for each other.
SOON = {"write_behind_after_ms": 200}


def bundled_scan(stalled_scan, **settings):
    scan = stalled_scan("adaptive", **SOON, **settings)
    scan.wait_until_saved()
    saved = scan.saved()
    assert len(set(saved.values())) < len(saved)
    return scan


def test_a_successor_finds_restores_and_releases_the_bundles_of_a_holder_that_is_gone(stalled_scan, proxy, tpch_oracle):
    scan = bundled_scan(stalled_scan)
    owner, first_bundles = scan.cluster.coordinators[0], set(scan.saved_objects())

    owner.kill()
    scan.holder.kill()
    successor = scan.cluster.add_coordinator(**DISTRIBUTE, restore_for_readers=1, inline_result_bytes=0)
    heir = scan.cluster.add_worker(**SOON)
    scan.client = scan.cluster.client()

    wait_until(lambda: successor.events("output_found_in_store") >= len(scan.won), "the search")
    wait_until(lambda: heir.metric("restores_total") >= len(scan.won), "the restores")
    proxy.hold("/pages/")
    wait_until(lambda: first_bundles.isdisjoint(scan.saved_objects()), "the scan to be released", interval=0.2)
    assert scan.saved_objects(), "the last shuffle is still needed"
    assert not scan.finish(tpch_oracle) & scan.won
    wait_until(lambda: not scan.saved_objects(), "the rest to be deleted", interval=0.2)


def test_a_wrong_place_in_a_bundle_costs_a_rebuild_and_no_row(stalled_scan, tpch_oracle):
    scan = bundled_scan(stalled_scan, binary=paths.SABOTAGE_BINARY, sabotage="bundle")
    scan.add_workers()

    scan.holder.kill()

    assert scan.finish(tpch_oracle) & scan.won
    assert scan.cluster.coordinators[0].events("store_copy_lost")
