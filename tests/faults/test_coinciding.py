"""Two faults at once. Every query still ends and frees its slots, and only what was lost is done again."""

import pytest

from harness import Client, Cluster, Node, wait_until
from harness.cluster import DISTRIBUTE
from harness.workloads.stalled import WIDE_SHUFFLE

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 9"
# The sum of doubles cannot be repeated, and the whole scan of lineitem rests on it.
TOP_HEAVY = """
    SELECT l_shipmode, count(*) FROM lineitem
    WHERE l_extendedprice > (SELECT avg(sqrt(CAST(o_totalprice AS double))) FROM orders) GROUP BY l_shipmode
"""
NEVER_MS = 3_600_000


def start_endless(cluster: Cluster, owner: Node) -> tuple[str, Node]:
    worker = cluster.add_worker(cores=1)
    cluster.wait_ready()
    query = Client([owner.url]).submit(ENDLESS)["id"]
    wait_until(lambda: worker.metric("running_attempts"), "the task to start")
    return query, worker


def wait_until_idle(worker: Node, timeout: float) -> None:
    wait_until(lambda: not worker.metric("running_attempts"), "the task to stop", timeout)


def let_age(owner: Node, query: str, seconds: float) -> None:
    """Waits until the owner's scheduler has counted so much more time for a query, which must stay live meanwhile."""
    client = Client([owner.url])

    def age_ms(status: dict) -> int:
        return sum((status["waits"] or {}).values())

    goal_ms = age_ms(client.wait_for(query, age_ms, "its age")) + 1000 * seconds
    client.wait_for(query, lambda status: age_ms(status) >= goal_ms, f"{seconds} s more of its age")


def test_a_cancel_stops_the_tasks_of_a_query_whose_owner_has_vanished(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"takeover_after_ms": NEVER_MS}).start(2, 0)
    owner, peer = cluster.coordinators
    query, worker = start_endless(cluster, owner)
    owner.vanish()

    assert Client([peer.url]).cancel(query)["state"] == "cancelled"

    # Left to itself, the worker would stop after 40 s.
    wait_until_idle(worker, 25)


def test_a_time_limit_stops_the_tasks_while_no_coordinator_is_up(new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"time_limit_seconds": 8}).start(1, 0)
    owner = cluster.coordinators[0]
    query, worker = start_endless(cluster, owner)
    owner.vanish()

    wait_until_idle(worker, 25)

    cluster.add_coordinator()
    assert cluster.client().wait_ended(query)["error"]["code"] == "EXCEEDED_TIME_LIMIT"


def test_a_worker_does_not_go_on_with_a_query_that_nobody_takes_over(new_cluster, tpch):
    cluster = new_cluster(tpch).start(1, 0)
    _, worker = start_endless(cluster, cluster.coordinators[0])
    cluster.coordinators[0].kill()

    wait_until_idle(worker, 90)


def test_a_gap_in_the_fleet_that_has_closed_fails_no_waiting_query(new_cluster, tpch):
    stall = 8
    cluster = new_cluster(tpch, coordinator={"stall_seconds": stall, "max_running_adhoc": 1}).start(1, 0)
    owner, client = cluster.coordinators[0], cluster.client()
    first, worker = start_endless(cluster, owner)
    waiting = client.submit("SELECT count(*) FROM nation")["id"]
    worker.freeze()
    wait_until(lambda: client.nodes()[worker.id]["state"] == "suspect", "the gap")
    let_age(owner, waiting, 0.5)
    worker.thaw()
    cluster.wait_ready()

    let_age(owner, waiting, stall + 2)
    client.cancel(first)

    assert client.result(waiting).rows == [(25,)]


def replace_owner(cluster: Cluster, owner: Node, **settings) -> Node:
    return cluster.add_coordinator(port=int(owner.url.rpartition(":")[2]), **DISTRIBUTE | settings)


def test_a_drain_that_no_coordinator_heard_of_is_not_wasted(stalled_scan, tpch_oracle):
    scan = stalled_scan("drain")
    owner = scan.cluster.coordinators[0]
    owner.kill()
    scan.holder.notice(4)
    wait_until(lambda: not scan.holder.alive, "the drain to end")

    replace_owner(scan.cluster, owner)
    scan.add_workers()
    scan.finish(tpch_oracle)

    assert not {attempt.task for attempt in scan.client.profile(scan.query).attempts} & scan.won


def test_losing_the_owner_with_every_worker_late_in_a_chain_repeats_no_saved_stage(
    new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle
):
    settings = {"durability": "write-through", "inline_result_bytes": 0}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=DISTRIBUTE | settings).start(1, 2)
    owner, client = cluster.coordinators[0], cluster.client(history=history)
    proxy.hold("/pages/")
    query = client.submit(WIDE_SHUFFLE)["id"]
    wait_until(lambda: proxy.count("held /pages/") and owner.events("stage_released"), "the first shuffle's release")

    for node in (owner, *cluster.workers):
        node.kill()
    proxy.release()
    replace_owner(cluster, owner)
    cluster.add_worker()

    tpch_oracle.check(WIDE_SHUFFLE, client.result(query))
    client.wait_ended(query)
    profile = client.profile(query)
    assert len(profile.stages) > 2
    assert {attempt.stage for attempt in profile.attempts} == {profile.stages[-1]["id"]}


def test_tasks_that_run_again_are_counted_when_their_owner_is_lost_with_them(stalled_scan, tpch_oracle):
    scan = stalled_scan("lineage")
    owner = scan.cluster.coordinators[0]
    # Launches reach the ledger once a second. Waiting for an append would also pass on the one of an idle query.
    let_age(owner, scan.query, 3)
    owner.kill()
    scan.holder.kill()

    replace_owner(scan.cluster, owner)
    scan.add_workers()
    scan.finish(tpch_oracle)

    stats = scan.client.status(scan.query)["stats"]
    assert len(scan.won) <= stats["recovery_attempts"] <= stats["tasks_rerun"] <= stats["tasks"]


@pytest.mark.parametrize("fault", ["a pause", "a pause and a takeover", "a death"])
def test_work_that_rests_on_an_unrepeatable_output_outlives(
    fault, new_cluster, tpch_on_s3, services, proxy, history, tpch_oracle
):
    options = {"coordinator": DISTRIBUTE, "worker": {"cores": 8, "write_behind_after_ms": NEVER_MS}}
    cluster = new_cluster(tpch_on_s3, **services, worker_env=proxy.env, **options).start(2, 1)
    (owner, peer), holder = cluster.coordinators, cluster.workers[0]
    # For a mere pause nothing gets saved, so that only waiting can help.
    proxy.hold("/lineitem/11.parquet", *(["/outputs/"] if fault == "a pause" else []))
    query = Client([owner.url], history=history).submit(TOP_HEAVY)["id"]
    wait_until(lambda: proxy.count("held /lineitem/11.parquet"), "the scan of lineitem")
    cluster.add_worker()
    # The stalled task is the work at stake, and is now worth more than any pause that is not a death.
    let_age(owner, query, 10)

    holder.kill() if fault == "a death" else holder.freeze()
    if fault == "a pause and a takeover":
        owner.kill()
        Client([peer.url]).wait_for(query, lambda status: status["owner"] == peer.id, "the takeover")
        owner = peer
    wait_until(lambda: Client([owner.url]).nodes()[holder.id]["state"] != "active", "the silence to be noticed")
    let_age(owner, query, 2)
    if holder.alive:
        holder.thaw()
    proxy.release()

    client = Client([peer.url], history=history)
    tpch_oracle.check(TOP_HEAVY, client.result(query))
    client.wait_ended(query)
    profile = client.profile(query)
    volatile = {stage["id"] for stage in profile.stages if stage["repeatability"] == "Volatile"}
    assert volatile and not profile.marked("rollback")
    assert not [attempt for attempt in profile.where(rerun=True) if attempt.stage in volatile]
