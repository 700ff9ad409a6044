"""A stage starts while its input's last tasks still run, and no fault in that time doubles or drops a row."""

import pytest

from harness import paths, tpc, wait_until
from harness.cluster import DISTRIBUTE


def overlapping_scan(stalled_scan, durability="lineage", sabotage=None, **settings):
    """Returns once readers have started on other workers than the holder, while the scan is still stalled."""
    scan = stalled_scan(durability, coordinator={"overlap_after_ms": 0, "sabotage": sabotage}, **settings)
    scan.add_workers()
    readers = [worker for worker in scan.cluster.workers if worker is not scan.holder]
    wait_until(lambda: scan.cluster.coordinators[0].events("early_launched"), "readers to start")
    started = {worker.id for worker in readers}.intersection
    wait_until(lambda: started(it.worker for it in scan.client.profile(scan.query).where(stage=1)), "a peer to read")
    assert scan.client.profile(scan.query).stages[0]["finished_ms"] is None
    return scan


def test_early_readers_outlive_a_zombie_holder_and_a_takeover(stalled_scan, tpch_oracle):
    scan = overlapping_scan(stalled_scan)
    owner = scan.cluster.coordinators[0]
    scan.cluster.add_coordinator(overlap_after_ms=0)
    scan.cluster.wait_ready()

    scan.holder.freeze()
    wait_until(lambda: owner.events("rebuild_launched"), "what they have read to be made again")
    owner.kill()
    scan.holder.thaw()

    scan.client = scan.cluster.client()
    scan.finish(tpch_oracle)


def test_early_readers_outlive_a_kill_of_the_holder(stalled_scan, tpch_oracle):
    scan = overlapping_scan(stalled_scan)
    scan.holder.kill()

    assert scan.finish(tpch_oracle) & scan.won


@pytest.mark.parametrize("durability", ["drain", "write-through"])
def test_early_readers_find_saved_outputs_when_their_holder_has_gone(durability, stalled_scan, tpch_oracle):
    scan = overlapping_scan(stalled_scan, durability)
    if durability == "drain":
        scan.holder.notice(600)
        scan.wait_until_saved()
        scan.holder.notice(0)
        assert scan.holder.process.wait() == 0
    else:
        scan.holder.kill()

    assert not scan.finish(tpch_oracle) & scan.won


def test_readers_that_do_not_wait_for_the_last_tasks_are_caught(stalled_scan, tpch_oracle):
    scan = overlapping_scan(stalled_scan, binary=paths.SABOTAGE_BINARY, sabotage="overlap")

    with pytest.raises(AssertionError):
        scan.finish(tpch_oracle)


def test_plans_made_from_estimates_give_the_right_answers(new_cluster, tpch, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE | {"overlap_after_ms": 0}).start()
    client, queries = cluster.client(), tpc.queries("tpch")

    for name in ("q03", "q09", "q13", "q18", "q21"):
        tpch_oracle.check(queries[name], client.query(queries[name]))

    assert cluster.coordinators[0].events("early_launched")
