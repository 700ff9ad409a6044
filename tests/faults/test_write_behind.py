"""What is saved before any notice, and what that buys."""

import pytest

from harness import tpc, wait_until
from harness.cluster import DISTRIBUTE
from harness.workloads.stalled import WIDE_SHUFFLE

NEVER_MS = 3_600_000


def test_a_calm_query_uploads_nothing_before_its_outputs_are_old(new_cluster, tpch, history, tpch_oracle):
    # However slow the machine, these queries are short beside an hour.
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, worker={"write_behind_after_ms": NEVER_MS}).start()
    client = cluster.client(history=history)

    for sql in (WIDE_SHUFFLE, tpc.queries("tpch")["q05"]):
        tpch_oracle.check(sql, client.query(sql))

    assert sum(worker.metric("fetched_bytes_total") for worker in cluster.workers) > 10e6
    assert sum(worker.metric("store_puts_total") for worker in cluster.workers) == 0


def test_outputs_that_stay_needed_are_saved_and_outlive_a_kill(stalled_scan, tpch_oracle):
    scan = stalled_scan("adaptive")
    scan.wait_until_saved()
    scan.add_workers()

    scan.holder.kill()

    # A save that ended in the last instant may not have been reported.
    assert len(scan.finish(tpch_oracle) & scan.won) < len(scan.won) / 2


def test_saved_outputs_with_many_readers_get_new_holders(stalled_scan, tpch_oracle):
    scan = stalled_scan("write-through", coordinator={"restore_for_readers": 1})
    scan.add_workers()
    heirs = [worker for worker in scan.cluster.workers if worker is not scan.holder]

    scan.holder.kill()

    wait_until(lambda: sum(heir.metric("restores_total") for heir in heirs) >= len(scan.won), "the restores")
    assert not scan.finish(tpch_oracle) & scan.won


@pytest.mark.parametrize("detectors", ["patient", "default"])
def test_write_through_saves_every_output_before_it_counts(detectors, stalled_scan, tpch_oracle):
    scan = stalled_scan("write-through")
    assert scan.won <= scan.saved().keys()

    scan.holder.kill()
    scan.add_workers()

    rerun = scan.finish(tpch_oracle)
    if detectors == "patient":
        assert not rerun & scan.won


def test_unsaved_bytes_stay_near_their_cap(new_cluster, tpch, history, tpch_oracle):
    # The worker makes outputs many times faster than it may upload them, and age never triggers a save.
    cap = 1 << 20
    worker = {"cores": 1, "unsaved_cap_bytes": cap, "bandwidth": "2MiB", "write_behind_after_ms": NEVER_MS}
    cluster = new_cluster(tpch, coordinator=DISTRIBUTE, worker=worker).start(workers=1)
    client, unsaved = cluster.client(history=history), []
    query = client.submit(WIDE_SHUFFLE)["id"]

    def ended() -> bool:
        unsaved.append(cluster.workers[0].metric("unsaved_bytes"))
        return client.status(query)["state"] == "complete"

    wait_until(ended, "the query to end")

    tpch_oracle.check(WIDE_SHUFFLE, client.result(query))
    made = cluster.workers[0].metric("stored_bytes_total")
    assert made > 8 * cap
    # The task that crosses the cap still finishes.
    assert cap / 2 < max(unsaved) <= cap + 3 * made / client.profile(query).stages[0]["tasks"]
