"""Operators that have spilled lose their machine or their files, and the answer is still right."""

import contextlib
import os

import pytest

from harness import wait_until

# Few large tasks, each of which holds many times what it may.
OPTIONS = {
    "coordinator": {"broadcast_bytes": 0, "single_task_bytes": 0, "filter_bytes": 0, "durability": "lineage"},
    "worker": {"cores": 1, "spill_bytes": "256KiB"},
}
# Between them, the keys are in no file's order, so every input is shuffled.
QUERIES = {
    "join": """SELECT count(*), sum(a.l_quantity * b.l_tax), min(a.l_comment || b.l_comment) FROM lineitem a
        FULL JOIN lineitem b ON a.l_partkey = b.l_partkey AND a.l_shipdate = b.l_commitdate""",
    "grouping": """SELECT n, count(*), sum(total) FROM (
        SELECT l_comment, l_partkey, count(*) AS n, sum(l_extendedprice) AS total FROM lineitem GROUP BY 1, 2
        ) GROUP BY n""",
    "window": """SELECT sum(total), sum(so_far), sum(tile * l_linenumber), max(l_comment) FROM (
        SELECT l_comment, l_linenumber, sum(l_quantity) OVER (PARTITION BY l_shipmode) AS total,
            count(*) OVER (PARTITION BY l_shipmode ORDER BY l_linestatus) AS so_far,
            ntile(9) OVER (PARTITION BY l_shipmode ORDER BY l_orderkey, l_linenumber) AS tile
        FROM lineitem)""",
}


def spill_files(workers) -> set:
    return {path for worker in workers for path in worker.data_dir.glob("*/spill/*")}


@pytest.mark.parametrize("name", QUERIES)
def test_a_worker_dies_while_it_spills(name, new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, **OPTIONS).start(workers=3)
    client = cluster.client(history=history)
    query = client.submit(QUERIES[name])["id"]

    wait_until(lambda: next((it for it in cluster.workers if spill_files([it])), None), "a spill").kill()

    tpch_oracle.check(QUERIES[name], client.result(query))
    assert not any(worker.metric('attempts_total{end="out_of_memory"}') for worker in cluster.workers)
    wait_until(lambda: not spill_files(cluster.workers), "the spills to be deleted")


@pytest.mark.parametrize("name", QUERIES)
def test_a_damaged_spill_costs_an_attempt(name, new_cluster, tpch, history, tpch_oracle):
    cluster = new_cluster(tpch, **OPTIONS).start(workers=2)
    client, damaged, queries = cluster.client(history=history), set(), []

    def damage_until_noticed() -> bool:
        # A file may be read back before it is found, so the query is repeated until one is not.
        if not queries or client.status(queries[-1])["state"] == "complete":
            queries.append(client.submit(QUERIES[name])["id"])
        for path in sorted(spill_files(cluster.workers) - damaged)[:1]:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if middle := os.fstat(file.fileno()).st_size // 2:
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)
                    damaged.add(path)
        return any(worker.metric('attempts_total{end="transient"}') for worker in cluster.workers)

    wait_until(damage_until_noticed, "an attempt to notice the damage")

    for query in queries:
        tpch_oracle.check(QUERIES[name], client.result(query))
