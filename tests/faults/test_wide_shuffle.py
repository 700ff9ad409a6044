"""A shuffle into over 4,096 partitions, most of them empty in any one output, loses the worker that made it."""

import pytest

from harness import wait_until
from harness.cluster import DISTRIBUTE

SQL = """SELECT count(*), sum(n), sum(price), max(comment) FROM (
    SELECT o_comment AS comment, count(*) AS n, sum(o_totalprice) AS price
    FROM orders WHERE o_orderkey < 30000 GROUP BY 1
)"""
SETTINGS = DISTRIBUTE | {"partition_bytes": 48}


@pytest.mark.parametrize("durability", ["lineage", "write-through"])
def test_its_readers_go_on_from_a_rebuilt_or_a_saved_output(durability, new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, coordinator=SETTINGS | {"durability": durability}).start(workers=1)
    client, holder = cluster.client(history=history), cluster.workers[0]
    query = client.submit(SQL)["id"]
    wait_until(lambda: any(stage["tasks_finished"] for stage in client.profile(query).stages[1:]), "the first reader")
    holder.freeze()
    readers = client.profile(query).stages[1]
    assert readers["tasks_finished"] < readers["tasks"] > 4096

    holder.kill()
    for _ in range(2):
        cluster.add_worker()

    tpch_oracle.check(SQL, client.result(query))
