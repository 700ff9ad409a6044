"""Each choice that the planner makes from real sizes survives the loss of the data that it was made from.

When the last stage is writing its pages, the owner dies with every worker. The successor has only the log.
"""

import pytest

from harness.cluster import DISTRIBUTE

SETTINGS = DISTRIBUTE | {"durability": "lineage", "inline_result_bytes": 0}

# Each query, and what its stages must show for the test to be about that shape.
SHAPES = {
    "runtime filter": (
        """SELECT o_orderkey, lines FROM orders
        JOIN (SELECT l_orderkey, count(*) AS lines FROM lineitem GROUP BY 1) ON o_orderkey = l_orderkey
        WHERE o_totalprice > 400000""",
        lambda stages: any("scan lineitem" in stage["label"] and stage["inputs"] for stage in stages),
    ),
    "broadcast": (
        "SELECT n_name, c_custkey FROM customer JOIN nation ON c_nationkey = n_nationkey",
        lambda stages: any("scan customer" in stage["label"] and "join" in stage["label"] for stage in stages),
    ),
    "shared CTE": (
        """WITH totals AS (SELECT l_partkey, count(*) AS lines FROM lineitem GROUP BY 1)
        SELECT a.l_partkey, b.lines FROM totals a FULL JOIN totals b ON a.lines = b.l_partkey""",
        lambda stages: sum("scan lineitem" in stage["label"] for stage in stages) == 1,
    ),
    "hot key": (
        """SELECT l_orderkey, l_linenumber, o_custkey FROM lineitem
        LEFT JOIN orders ON o_orderkey = CASE WHEN l_linenumber < 3 THEN 7 ELSE l_orderkey END""",
        lambda stages: "join" in stages[-1]["label"] and stages[-1]["tasks"] > 1,
    ),
    "limit in waves": (
        "SELECT count(*) FROM (SELECT l_comment FROM lineitem WHERE l_quantity = 1 LIMIT 3000)",
        lambda stages: sum("scan lineitem" in stage["label"] for stage in stages) > 1,
    ),
    "distinct in waves": (
        "SELECT count(*), count(DISTINCT k) FROM (SELECT DISTINCT l_partkey + 1 AS k FROM lineitem LIMIT 19900)",
        lambda stages: sum("scan lineitem" in stage["label"] for stage in stages) > 1,
    ),
    "shared scan": (
        """SELECT (SELECT sum(l_tax) FROM lineitem WHERE l_quantity < 9),
        (SELECT max(l_tax) FROM lineitem WHERE l_quantity > 40)""",
        lambda stages: sum("scan lineitem" in stage["label"] for stage in stages) == 1,
    ),
    "sort by ranges": (
        "SELECT o_totalprice, o_orderkey FROM orders ORDER BY 1, 2",
        lambda stages: any(stage["label"] == "choose ranges" for stage in stages),
    ),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_successor_rebuilds_it_from_the_log(shape, new_cluster, tpch, services, proxy, history, tpch_oracle):
    sql, has_the_shape = SHAPES[shape]
    cluster = new_cluster(tpch, **services, worker_env=proxy.env, coordinator=SETTINGS).start(2, 3)
    client = cluster.client(history=history)
    proxy.hold("/pages/")
    query = client.submit(sql)["id"]
    status = client.wait_for(query, lambda _: proxy.count("held"), "the last stage to write a page")
    stages = client.profile(query).stages
    assert has_the_shape(stages), stages

    for node in [cluster.node(status["owner"]), *cluster.workers]:
        node.kill()
    proxy.release()
    for _ in range(2):
        cluster.add_worker(cores=3)

    tpch_oracle.check(sql, client.result(query))
    stats = client.wait_ended(query)["stats"]
    assert stats["takeovers"] > 0
    assert stats["tasks"] == sum(stage["tasks"] for stage in stages)
