"""Many outputs are saved as one object, and each is still found, read and deleted."""

import pytest

from harness import paths, wait_until

# Outputs then wait two seconds for each other.
SOON = {"write_behind_after_ms": 400}


def bundled_scan(stalled_scan, **settings):
    scan = stalled_scan("adaptive", **SOON, **settings)
    scan.wait_until_saved()
    saved = scan.saved()
    assert len(set(saved.values())) < len(saved)
    return scan


@pytest.mark.parametrize("restore_for_readers", [1, 1000])
def test_a_successor_finds_bundled_outputs_whose_holder_and_owner_are_gone(
    restore_for_readers, stalled_scan, tpch_oracle
):
    scan = bundled_scan(stalled_scan)
    owner = scan.cluster.coordinators[0]

    owner.freeze()
    scan.holder.kill()
    owner.kill()
    successor = scan.cluster.add_coordinator(restore_for_readers=restore_for_readers)
    heir = scan.cluster.add_worker()
    scan.client = scan.cluster.client()

    wait_until(lambda: successor.events("output_found_in_store") >= len(scan.won), "the search")
    if restore_for_readers == 1:
        wait_until(lambda: heir.metric("restores_total") >= len(scan.won), "the restores")
    assert not scan.finish(tpch_oracle) & scan.won
    wait_until(lambda: not scan.saved_objects(), "the bundles to be deleted", interval=0.2)


def test_a_wrong_place_in_a_bundle_costs_a_rebuild_and_no_row(stalled_scan, tpch_oracle):
    scan = bundled_scan(stalled_scan, binary=paths.SABOTAGE_BINARY, sabotage="bundle")
    scan.add_workers()

    scan.holder.kill()

    assert scan.finish(tpch_oracle) & scan.won
    assert scan.cluster.coordinators[0].events("store_copy_lost")
