"""Each of the planner's special shapes meets a lost worker, a lost owner, or one after the other.

The store holds back one file, or the result's pages, so that the fault comes while the shape's own stage is running.
The shape is read off the profile of that very query, and so is the recovery.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field

import pytest

from harness import Client, Cluster, wait_until
from harness.clients.profile import Profile
from harness.cluster import DISTRIBUTE, NO_OVERLAP
from harness.workloads.stalled import Task

LAST_FILE = "/lineitem/11.parquet"
PAGES = "/pages/"
LINEITEM_ROWS = 600_000

Stages = list[dict]


@dataclass(frozen=True)
class Shape:
    sql: str
    held: str
    # Given all of the query's stages, and the one that the store kept waiting.
    was_used: Callable[[Stages, dict], bool]
    settings: dict = field(default_factory=dict)


def scans_of_lineitem(stages: Stages) -> Stages:
    return [stage for stage in stages if "scan lineitem" in stage["label"]]


SHAPES = {
    "runtime filter": Shape(
        """SELECT p_brand, count(*), sum(l_quantity) FROM part JOIN lineitem ON p_partkey = l_partkey
        WHERE p_size = 7 GROUP BY 1""",
        LAST_FILE,
        lambda _, held: held["label"] == "scan lineitem" and held["inputs"] and held["rows"] < LINEITEM_ROWS / 20,
        {"broadcast_bytes": 0},
    ),
    "shared broadcast table": Shape(
        "SELECT p_brand, count(*), sum(l_quantity) FROM part JOIN lineitem ON p_partkey = l_partkey GROUP BY 1",
        LAST_FILE,
        lambda _, held: held["label"].startswith("scan lineitem, join") and held["tasks"] > 20,
        {"broadcast_bytes": "16MiB", "filter_bytes": 0},
    ),
    "hot keys divided": Shape(
        """SELECT l_orderkey, l_linenumber, p_size FROM lineitem
        JOIN part ON p_partkey = CASE WHEN l_linenumber < 3 THEN 7 ELSE l_partkey END""",
        PAGES,
        lambda _, held: "hot keys divided" in held["label"],
        {"broadcast_bytes": 0, "inline_result_bytes": 0},
    ),
    "LIMIT waves": Shape(
        # Fewer rows pass than are asked for, so the answer is certain, and the last wave comes to the held file.
        "SELECT l_orderkey, l_linenumber FROM lineitem WHERE l_partkey % 1000 = 0 LIMIT 5000",
        LAST_FILE,
        lambda stages, held: len(scans_of_lineitem(stages)) == 3 and held == scans_of_lineitem(stages)[-1],
    ),
    "shared CTE": Shape(
        """WITH sold AS (SELECT l_partkey AS part, sum(l_quantity) AS total FROM lineitem GROUP BY 1)
        SELECT part, total FROM sold WHERE total > (SELECT avg(total) FROM sold)""",
        PAGES,
        lambda stages, held: (
            len(scans_of_lineitem(stages)) == 1
            and any(set(held["inputs"]) & set(other["inputs"]) for other in stages if other != held)
        ),
        {"inline_result_bytes": 0},
    ),
    "co-located join": Shape(
        """SELECT o_orderpriority, count(*), sum(l_quantity) FROM orders JOIN lineitem ON o_orderkey = l_orderkey
        WHERE o_totalprice > 200000 GROUP BY 1""",
        LAST_FILE,
        lambda _, held: held["label"].startswith("scan orders, scan lineitem, join") and held["tasks"] > 5,
        {"split_bytes": "4MiB", "partition_bytes": "4MiB"},
    ),
    "range-partitioned join": Shape(
        """SELECT o_orderpriority, count(*), sum(l_quantity) FROM orders
        JOIN lineitem ON o_orderkey * 7919 % 600000 = l_orderkey GROUP BY 1""",
        LAST_FILE,
        lambda _, held: held["label"].startswith("scan lineitem, join") and held["inputs"] and held["tasks"] > 5,
        {"split_bytes": "4MiB", "partition_bytes": "4MiB", "broadcast_bytes": 0},
    ),
    "one task": Shape(
        "SELECT l_shipmode, count(*) FROM lineitem JOIN supplier ON l_suppkey = s_suppkey GROUP BY 1",
        LAST_FILE,
        lambda stages, held: len(stages) == held["tasks"] == 1,
        {"single_task_bytes": "1GiB"},
    ),
}


@pytest.mark.parametrize(
    ("lost", "detectors"),
    [
        ("workers", "patient"),
        ("owner", "patient"),
        ("owner, then workers", "patient"),
        ("owner, then workers", "default"),
    ],
)
@pytest.mark.parametrize("name", SHAPES)
def test_the_shape_survives(name, lost, detectors, new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle):
    shape = SHAPES[name]
    settings = DISTRIBUTE | NO_OVERLAP | {"durability": "lineage"} | shape.settings
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker={"cores": 4})
    client = cluster.start(coordinators=2, workers=3).client(history=history)
    proxy.hold(shape.held)
    query = client.submit(shape.sql)["id"]
    wait_until(lambda: proxy.count("held"), "the store to hold a request")
    before, held = wait_until(lambda: held_stage(client.profile(query), shape), "the stage that needs it to run")

    if "owner" in lost:
        replace_owner(cluster, client, query)
    if "workers" in lost:
        interrupted, finished = kill_workers(cluster, client, query, before, held)
    proxy.release()

    tpch_oracle.check(shape.sql, client.result(query))
    client.wait_ended(query)
    if detectors == "default":
        return
    after = client.profile(query)
    assert shape.was_used(after.stages, after.stages[held]), after.stages
    assert after.stats["takeovers"] == ("owner" in lost)
    if "workers" in lost:
        made_again = {attempt.task for attempt in after.where(end="won") if cluster.node(attempt.worker).alive}
        assert interrupted in made_again, "the task that the store held was not run again"
        assert not finished or finished & made_again, "no lost output was rebuilt"


@pytest.mark.parametrize("name", [name for name in SHAPES if name != "one task"])
@pytest.mark.repeats_work
def test_the_shape_survives_with_early_readers(name, new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle):
    shape = SHAPES[name]
    settings = DISTRIBUTE | {"overlap_after_ms": 0, "durability": "lineage"} | shape.settings
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings, worker={"cores": 8})
    client = cluster.start(coordinators=2, workers=3).client(history=history)
    for _ in range(4):
        proxy.hold(LAST_FILE)
        query = client.submit(shape.sql)["id"]
        with contextlib.suppress(TimeoutError):
            holder = wait_until(lambda id=query: holder_for_early_readers(client.profile(id)), timeout=30)
            break
        # No reader starts early if a held task has taken far more CPU time than the others. The query must still end
        # rightly. Then the scene is set again, on workers that have not cached the file.
        proxy.release()
        tpch_oracle.check(shape.sql, client.result(query))
        for worker in cluster.workers:
            worker.kill(), cluster.add_worker()
        cluster.wait_ready()
    else:
        pytest.fail("no reader started early")

    replace_owner(cluster, client, query)
    cluster.node(holder).kill()
    proxy.release()

    tpch_oracle.check(shape.sql, client.result(query))
    assert client.wait_ended(query)["stats"]["takeovers"] == 1


def holder_for_early_readers(profile: Profile) -> str | None:
    """A worker with an output of an unfinished scan of lineitem, once a reader of that scan is running."""
    read = {stage for attempt in profile.where(end="running") for stage in profile.stages[attempt.stage]["inputs"]}
    unfinished = {scan["id"] for scan in scans_of_lineitem(profile.stages) if scan["finished_ms"] is None}
    return next((attempt.worker for attempt in profile.where(end="won") if attempt.stage in read & unfinished), None)


def held_stage(profile: Profile, shape: Shape) -> tuple[Profile, int] | None:
    """Workers read ahead, so the file may be asked for before its stage is defined."""
    stages = scans_of_lineitem(profile.stages) if shape.held == LAST_FILE else profile.stages
    latest = max((attempt.stage for attempt in profile.where(end="running")), default=None)
    return (profile, latest) if latest in (stage["id"] for stage in stages) else None


def replace_owner(cluster: Cluster, client: Client, query: str) -> None:
    cluster.node(client.status(query)["owner"]).kill()
    heir = cluster.coordinators[0].id
    client.wait_for(query, lambda status: status["owner"] == heir, "a takeover")


def kill_workers(cluster: Cluster, client: Client, query: str, before: Profile, held: int) -> tuple[Task, set[Task]]:
    """Kills one that runs the held stage, and one with a finished output of the stage before it, if there is one.

    Returns the task that was interrupted, and those whose outputs were lost.
    """
    running = wait_until(lambda: client.profile(query).where(stage=held, end="running"), "the held stage to run")
    feeding = before.stages[held]["inputs"][:1] or [held - 1]
    won = before.where(stage=feeding[0], end="won")
    # Files are dealt in order, so if any task waits for the last of them, the latest does.
    waiting = max(running, key=lambda attempt: attempt.index)
    victims = {attempt.worker for attempt in [waiting, *won[:1]]}
    for victim in victims:
        cluster.add_worker()
        cluster.node(victim).kill()
    return waiting.task, {attempt.task for attempt in won if attempt.worker in victims}
