"""dbt-trino builds a project three times over, through a stable coordinator, while every other node is reclaimed."""

import itertools
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.cluster import DISTRIBUTE
from harness.trino.dbt import Dbt


def reclaim(cluster: Cluster, front: object, stop: threading.Event) -> None:
    """The oldest worker and the oldest coordinator go in turn, every other time without notice."""
    for warned in itertools.cycle([True, False]):
        for role, add in [("worker", cluster.add_worker), ("coordinator", cluster.add_coordinator)]:
            if stop.wait(0.7):
                return
            victim = next(node for node in cluster.nodes if node.role == role and node.alive and node is not front)
            add()
            victim.reclaim(1).join() if warned else victim.kill()


@pytest.mark.parametrize("catalog", ["local", "lake"])
def test_seeds_views_tables_incremental_models_tests_and_docs(
    catalog, new_cluster, tpch, tpch_oracle, iceberg_rest, tmp_path
):
    url = f"warehouse:{tmp_path}/warehouse" if catalog == "local" else iceberg_rest.url
    cluster = new_cluster(tpch, coordinator={**DISTRIBUTE, "catalog": f"{catalog}={url}"})
    front, schema, stop = cluster.add_coordinator(stable=True), f"dbt_{uuid.uuid4().hex[:8]}", threading.Event()
    cluster.start(2, 3)
    dbt = Dbt(tmp_path / "project", front.url, catalog, schema)
    with ThreadPoolExecutor(1) as pool:
        churn = pool.submit(reclaim, cluster, front, stop)
        try:
            dbt.run("build", year=1993)
            dbt.run("build", "--full-refresh", year=1994)
            dbt.run("build", year=1996)
            assert len(dbt.artifact("run_results.json")["results"]) == 9
            dbt.run("docs", "generate", year=1996)
        finally:
            stop.set()
    churn.result()
    assert sum(not node.alive for node in cluster.nodes) >= 4

    def rows(sql: str):
        return cluster.client().query(sql, catalog=catalog, schema=schema)

    assert rows("SHOW TABLES").rows == [
        (name,) for name in ["daily", "history", "priorities", "totals", "weighted_orders"]
    ]
    assert rows("SELECT * FROM totals").rows == [(150_000,)]
    assert rows("SELECT note FROM priorities WHERE is_rush AND surcharge > 12").rows == [("it's, like, now",)]
    expected = "SELECT o_orderkey, o_orderdate, o_orderpriority FROM orders WHERE year(o_orderdate) <= 1996"
    tpch_oracle.check(expected, rows("SELECT * FROM history"))
    documented = dbt.artifact("catalog.json")
    assert documented["errors"] is None and "source.freight.tpch.orders" in documented["sources"]
    assert documented["nodes"]["model.freight.weighted_orders"]["metadata"]["type"] == "VIEW"
    assert documented["nodes"]["model.freight.daily"]["columns"]["orders"]["type"] == "bigint"
