"""A dead worker costs the tasks that it ran, and no others. Nothing is saved here, so lineage alone must recover.

The store holds back one file, or the pages, so that the worker dies at a known point however busy the machine is.
"""

from collections import Counter

import pytest

from harness import Cluster, tpc, wait_until
from harness.cluster import DISTRIBUTE

# Three shuffles deep, with a result too large to go anywhere but the store.
CHAIN = """
    SELECT c_custkey, c_name, c_comment, quantity
    FROM customer JOIN (
        SELECT o_custkey, sum(quantity) AS quantity
        FROM orders JOIN (SELECT l_orderkey, sum(l_quantity) AS quantity FROM lineitem GROUP BY 1)
            ON o_orderkey = l_orderkey
        GROUP BY 1
    ) ON c_custkey = o_custkey
"""


@pytest.fixture
def cluster(new_cluster, tpch_on_s3, services, proxy) -> Cluster:
    settings = DISTRIBUTE | {"durability": "lineage"}
    return new_cluster(tpch_on_s3, **services, worker_env=proxy.env, coordinator=settings).start(workers=4)


@pytest.mark.parametrize("name", tpc.QUERY_NAMES["tpch"])
def test_tpch_with_a_worker_killed(name, cluster, proxy, history, tpch_oracle):
    sql = tpc.queries("tpch")[name]
    table = next(table for table in ("lineitem", "partsupp", "orders") if table in sql)
    client = cluster.client(history=history)
    proxy.hold(f"/{table}/11.parquet")
    query = client.submit(sql, page_rows=50)["id"]

    def holders_of_the_stalled_scan() -> list[str]:
        profile = client.profile(query)
        scans = {stage["id"] for stage in profile.stages if f"scan {table}" in stage["label"]}
        return [attempt.worker for attempt in profile.where(end="won") if attempt.stage in scans]

    cluster.node(wait_until(holders_of_the_stalled_scan, "part of the scan to finish")[0]).kill()
    proxy.release()

    tpch_oracle.check(sql, client.result(query, acknowledge=True))
    assert client.wait_ended(query)["stats"]["recovery_attempts"] > 0


def test_only_what_was_lost_runs_again(cluster, proxy, history, tpch_oracle):
    client = cluster.client(history=history)
    proxy.hold("/pages/")
    query = client.submit(CHAIN)["id"]
    wait_until(lambda: proxy.count("held"), "the last stage to write a page")
    before = client.profile(query)
    last_stage = before.stages[-1]
    inputs_held = Counter(a.worker for a in before.where(end="won") if a.stage in last_stage["inputs"])
    victim = cluster.node(inputs_held.most_common(1)[0][0])
    # With every worker that runs the last stage gone, its inputs are needed whatever it had read so far.
    victims = {victim.id, before.where(stage=last_stage["id"], end="running")[0].worker}

    for worker in victims:
        cluster.node(worker).kill()
    proxy.release()

    tpch_oracle.check(CHAIN, client.result(query))
    client.wait_ended(query)
    after = client.profile(query)
    lost = {attempt.task for attempt in after.attempts if attempt.worker in victims}
    reruns = [a for a in after.where(rerun=True) if a.worker not in victims]
    assert {attempt.task for attempt in reruns} <= lost
    assert max(Counter(attempt.task for attempt in reruns).values()) == 1
    rebuilt = {attempt.stage for attempt in reruns}
    assert rebuilt & set(last_stage["inputs"]), "no lost input was rebuilt"
    assert rebuilt - {last_stage["id"], *last_stage["inputs"]}, "the rebuild did not reach further back"
    assert len(reruns) <= after.stats["recovery_attempts"] <= after.stats["tasks_rerun"] < after.stats["tasks"]


def test_a_query_outlives_every_worker_that_it_started_with(cluster, proxy, history, tpch_oracle):
    client = cluster.client(history=history)
    proxy.hold("/pages/")
    query = client.submit(CHAIN)["id"]
    wait_until(lambda: proxy.count("held"), "the last stage to write a page")
    finished = client.status(query)["stats"]["tasks_finished"]

    for worker in cluster.workers:
        worker.kill()
    proxy.release()
    cluster.add_worker()

    tpch_oracle.check(CHAIN, client.result(query))
    assert client.wait_ended(query)["stats"]["recovery_attempts"] >= finished
