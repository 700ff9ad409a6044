"""Open bugs of moves and upgrades."""

import pytest

from harness import wait_until
from harness.known_issues import happens, scene
from tests.faults.test_archive import set_ledgers_clock
from tests.faults.test_earlier_coordinators import plant_heartbeat


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/archive-old-coordinator-wakes.md")
def test_an_id_stays_taken_for_a_coordinator_of_an_earlier_release_that_is_paused_for_hours(new_cluster, tables):
    with scene():
        cluster, other = new_cluster(tables, coordinator={"sweep_seconds": 1}), new_cluster(tables).start(1, 0)
        plant_heartbeat(cluster, other)
        other.coordinators[0].freeze()
        cluster.start(1, 1).client().query("SELECT 6", id="q")
        # Version 0.2 accepts any id that has no key in the ledger.
        wait_until((key := cluster.folder / "ledger/ended/q").exists, "the query to be retired")
        cluster.coordinators[0].kill()
        set_ledgers_clock(cluster, minutes=120)
        cluster.add_coordinator()

    assert not happens(lambda: not key.exists(), 180)
