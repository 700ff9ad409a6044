"""Random queries give DuckDB's answers, both spread over many tiny tasks and as one task of plain DataFusion.

RANDOM_QUERIES=20000 runs more of them. A failure names its seed, which `random_query` turns back into the text.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Oracle, QueryFailed
from harness.compare import WrongAnswer
from harness.random_sql import random_query, write_tables

COUNT = int(os.environ.get("RANDOM_QUERIES", "1000"))
SIZES = {
    "shuffled": {"split_bytes": "2KiB", "partition_bytes": "4KiB", "broadcast_bytes": 0, "single_task_bytes": 0},
    "mixed": {"split_bytes": "2KiB", "partition_bytes": "1KiB", "broadcast_bytes": "2KiB", "single_task_bytes": 0},
    "one-task": {"single_task_bytes": "1GiB"},
}


def verdict(client: Client, oracle: Oracle, seed: int) -> str:
    sql = random_query(seed)
    try:
        result = client.query(sql)
        oracle.check(sql, result)
    except QueryFailed as error:
        return "refused" if error.code == "NOT_SUPPORTED" else f"seed {seed} failed: {error}\n{sql}"
    except WrongAnswer as error:
        return f"seed {seed} is wrong: {error}\n{sql}"
    return "rows" if result.rows else "empty"


@pytest.mark.parametrize("sizes", SIZES)
def test_random_queries(sizes, new_cluster, tmp_path):
    number = list(SIZES).index(sizes)
    tables = write_tables(tmp_path / "tables", seed=number)
    client = new_cluster(tables, coordinator=SIZES[sizes]).start(workers=3).client()
    oracle = Oracle(tables, threads=1)

    with ThreadPoolExecutor(4) as pool:
        seeds = range(number * COUNT, (number + 1) * COUNT)
        verdicts = list(pool.map(lambda seed: verdict(client, oracle, seed), seeds))

    failures = sorted((text for text in verdicts if text not in ("rows", "empty", "refused")), key=len)
    assert not failures, f"{len(failures)} of {COUNT}; the shortest: {failures[0]}"
    assert verdicts.count("refused") < 0.01 * COUNT
    assert verdicts.count("rows") > 0.5 * COUNT, "the queries are too selective to show much"
