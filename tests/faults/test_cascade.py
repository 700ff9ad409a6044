"""What feeds a stage of 2,000 tasks is lost, and so are the workers that rebuild it, three times over."""

import contextlib
from collections import Counter

import pytest

from harness import wait_until
from harness.cluster import DISTRIBUTE
from harness.cluster.illness import ahead_of_other_programs

WIDE = "SELECT l_orderkey, l_linenumber, max(l_comment), count(*) FROM lineitem GROUP BY l_orderkey, l_linenumber"
CORES = 8
SETTINGS = DISTRIBUTE | {
    "split_bytes": "4MiB",
    "partition_bytes": "8KiB",
    "durability": "lineage",
    "inline_result_bytes": 0,
}
# With a cache on disk, a new worker would warm its cache from the first, and its rebuilds would not stall.
OPTIONS = {"coordinator": SETTINGS, "worker": {"cache_disk": 0}}


@pytest.fixture(autouse=True)
def no_worker_is_starved(detectors):
    """If other programs keep one off its cores its readers are rightly raced, which the counts do not allow for."""
    with ahead_of_other_programs() if detectors == "patient" else contextlib.nullcontext():
        yield


@pytest.mark.parametrize("detectors", ["patient", "default"])
def test_each_output_is_rebuilt_once_and_no_reader_starts_over(
    detectors, new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle
):
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, **OPTIONS).start(workers=1)
    client, holder = cluster.client(history=history), cluster.workers[0]
    proxy.hold("/pages/")
    query = client.submit(WIDE)["id"]
    wait_until(lambda: proxy.count("held"), "the readers to start")
    producers, readers = client.profile(query).stages
    assert readers["tasks"] >= 2000
    for _ in range(4):
        cluster.add_worker(cores=CORES)
    cluster.wait_ready()

    # Only the holder has the table in its cache, so each rebuild stalls on it while the readers wait.
    proxy.hold("/lineitem/", "/pages/")
    victims = [holder.id]
    holder.kill()
    proxy.hold("/lineitem/")

    def rebuilders() -> list[str]:
        running = client.profile(query).where(stage=producers["id"], end="running")
        return [attempt.worker for attempt in running if attempt.worker not in victims]

    for _ in range(3):
        victims.append(wait_until(rebuilders, "a rebuild")[0])
        cluster.node(victims[-1]).kill()
        cluster.add_worker(cores=CORES)
    if detectors == "patient":
        assert not client.profile(query).where(stage=producers["id"], rerun=True, end="won"), "a rebuild did not stall"
    proxy.release()

    tpch_oracle.check(WIDE, client.result(query))
    client.wait_ended(query)
    if detectors == "default":
        return
    profile = client.profile(query)
    won = profile.where(stage=producers["id"], rerun=True, end="won")
    for index in range(producers["tasks"]):
        # Once whole, or else each of its pieces once.
        made = Counter(attempt.piece for attempt in won if attempt.index == index)
        assert made == {None: 1} or (len(made) > 1 and made == Counter(range(len(made))))
    # A worker that lived won every attempt that it was given, except rebuilds that moved to a faster worker. So all
    # other reruns make up for the victims'.
    moved = [attempt for attempt in profile.attempts if attempt.worker not in victims and attempt.end != "won"]
    assert {attempt.stage for attempt in moved} <= {producers["id"]}
    events = cluster.coordinators[0].events
    decided = Counter(returned=events("task_stolen"), discarded=events("straggler_found") + events("piece_raced"))
    assert Counter(attempt.end for attempt in moved) <= decided
    finished = sum(worker.metric('attempts_total{end="finished"}') for worker in cluster.workers)
    assert finished <= len(won) + readers["tasks"] + len(moved)
    assert profile.stages[-1]["tasks_rerun"] <= len(victims) * 2 * CORES
