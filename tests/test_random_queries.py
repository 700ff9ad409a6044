"""Random queries give the right answers: intricate ones over tiny tables, and plain ones over large tables.

DuckDB judges them all. Trino, which takes far longer to plan them, also judges a share of the intricate ones, with
their columns' names and types.

RANDOM_QUERIES=20000 runs more of them, and RANDOM_ROUND=1, 2, ... runs others, over other tables. A failure names its
seed, which `random_query`, `large_query` or `crowded_join` turns back into the text.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, Oracle, QueryFailed
from harness.answers.compare import WrongAnswer
from harness.clients.client import Result
from harness.random_sql import (
    crowded_join,
    large_query,
    random_query,
    write_large_tables,
    write_tables,
    write_tiny_tables,
)
from harness.trino.oracle import TrinoOracle

COUNT = int(os.environ.get("RANDOM_QUERIES", "1000"))
LARGE_COUNT = COUNT // 20
CROWDED_COUNT = COUNT // 25
TRINO_COUNT = COUNT // 8
ROUND = int(os.environ.get("RANDOM_ROUND", "0"))
SIZES = {
    "shuffled": {"split_bytes": "2KiB", "partition_bytes": "4KiB", "broadcast_bytes": 0, "single_task_bytes": 0},
    "mixed": {"split_bytes": "2KiB", "partition_bytes": "1KiB", "broadcast_bytes": "2KiB", "single_task_bytes": 0},
    "one-task": {"single_task_bytes": "1GiB"},
}
LARGE_SIZES = {
    "shuffled": {"split_bytes": "256KiB", "partition_bytes": "2MiB", "broadcast_bytes": 0, "single_task_bytes": 0},
    "broadcast": {"single_task_bytes": "128KiB"},
    "one-task": {"single_task_bytes": "1GiB"},
    "spilling": {"broadcast_bytes": "256KiB", "single_task_bytes": "1MiB"},
}
CROWDED_SIZES = {
    "shuffled": {"partition_bytes": "1GiB", "broadcast_bytes": 0, "single_task_bytes": 0},
    "broadcast": {"broadcast_bytes": "1GiB", "single_task_bytes": 0},
    "one-task": {"single_task_bytes": "1GiB"},
}
# Every join, grouping, sort and window of any size spills.
LITTLE_MEMORY = {"spill_bytes": "1MiB"}
# Outputs get all that they can, which leaves operators a tenth of what is beyond 64 MiB.
SMALL_WORKER, OPERATOR_BYTES = {"memory": "384MiB", "output_memory": "256MiB", "cores": 1}, 32 << 20


def check_all(client: Client, queries: dict[int, str], check: Callable[[str, Result], None]) -> None:
    def verdict(seed: int, sql: str) -> str:
        try:
            result = client.query(sql)
            check(sql, result)
        except QueryFailed as error:
            return "refused" if error.code == "NOT_SUPPORTED" else f"seed {seed} failed: {error}\n{sql}"
        except WrongAnswer as error:
            return f"seed {seed} is wrong: {error}\n{sql}"
        return "rows" if len(result.table) else "empty"

    with ThreadPoolExecutor(4) as pool:
        verdicts = list(pool.map(verdict, queries, queries.values()))

    failures = sorted((text for text in verdicts if text not in ("rows", "empty", "refused")), key=len)
    print(*failures, sep="\n\n")
    assert not failures, f"{len(failures)} of {len(queries)}; the shortest: {failures[0]}"
    assert verdicts.count("refused") < 0.01 * len(queries)
    assert verdicts.count("rows") > 0.5 * len(queries), "the queries are too selective to show much"


@pytest.mark.parametrize("sizes", SIZES)
def test_random_queries(sizes, new_cluster, tmp_path):
    number = ROUND * len(SIZES) + list(SIZES).index(sizes)
    tables = write_tables(tmp_path / "tables", seed=number)
    client = new_cluster(tables, coordinator=SIZES[sizes]).start(workers=3).client()
    queries = {seed: random_query(seed) for seed in range(number * COUNT, (number + 1) * COUNT)}

    check_all(client, queries, Oracle(tables, threads=1).check)


@pytest.mark.xdist_group("sql")
@pytest.mark.parametrize("sizes", SIZES)
def test_random_queries_against_trino(sizes, new_cluster, tmp_path, trino_url):
    number = ROUND * len(SIZES) + list(SIZES).index(sizes)
    tables = write_tables(tmp_path / "tables", seed=number)
    [url], trino = new_cluster(tables, coordinator=SIZES[sizes]).start(workers=3).urls(), TrinoOracle(trino_url, tables)

    def verdict(seed: int) -> str:
        sql = random_query(seed)
        try:
            return "refused" if trino.check(sql, url).error else "same"
        except WrongAnswer as error:
            return f"seed {seed} is wrong: {error}\n{sql}"

    with ThreadPoolExecutor(4) as pool:
        verdicts = list(pool.map(verdict, range(number * COUNT, number * COUNT + TRINO_COUNT)))

    failures = sorted((text for text in verdicts if text not in ("same", "refused")), key=len)
    print(*failures, f"Trino refused {verdicts.count('refused')}", sep="\n\n")
    assert not failures, f"{len(failures)} of {TRINO_COUNT}; the shortest: {failures[0]}"
    assert verdicts.count("same") > 0.75 * TRINO_COUNT


@pytest.mark.parametrize("sizes", LARGE_SIZES)
def test_random_queries_over_large_tables(sizes, new_cluster, tmp_path):
    number, tables = ROUND * len(LARGE_SIZES) + list(LARGE_SIZES).index(sizes), tmp_path / "tables"
    domains = write_large_tables(tables, seed=number)
    worker = LITTLE_MEMORY if sizes == "spilling" else {}
    cluster = new_cluster(tables, coordinator=LARGE_SIZES[sizes], worker=worker).start(workers=3)
    queries = {seed: large_query(seed, domains) for seed in range(number * LARGE_COUNT, (number + 1) * LARGE_COUNT)}
    oracle = Oracle(tables, threads=1)

    def check(sql: str, result: Result) -> None:
        if " LIMIT " in sql:
            oracle.check(sql, result)
        else:
            oracle.check_exactly(sql, result.table, in_order=" ORDER BY r" in sql)

    check_all(cluster.client(), queries, check)
    if worker:
        assert sum(node.metric("spilled_bytes_total") for node in cluster.workers) > 0
        assert not any(node.metric('attempts_total{end="out_of_memory"}') for node in cluster.workers)


@pytest.mark.parametrize("sizes", CROWDED_SIZES)
def test_random_joins_that_are_refused_memory(sizes, new_cluster, tmp_path):
    """One at a time, so that what each is refused does not depend on the others."""
    number = ROUND * len(CROWDED_SIZES) + list(CROWDED_SIZES).index(sizes)
    tables = write_tiny_tables(tmp_path / "tables", seed=number)
    cluster = new_cluster(tables, coordinator=CROWDED_SIZES[sizes], worker=SMALL_WORKER).start(workers=1)
    client, oracle, failures, unfit = cluster.client(), Oracle(tables, threads=1), [], []
    for seed in range(number * CROWDED_COUNT, (number + 1) * CROWDED_COUNT):
        sql = crowded_join(seed, lambda rows: len(oracle.rows(rows)), OPERATOR_BYTES)
        try:
            oracle.check(sql, client.query(sql))
        except (QueryFailed, WrongAnswer) as error:
            is_unfit = isinstance(error, QueryFailed) and error.code == "MEMORY_LIMIT_EXCEEDED"
            (unfit if is_unfit else failures).append(f"seed {seed}: {error}\n{sql}")

    print(*failures, *unfit, sep="\n\n")
    assert not failures, f"{len(failures)} of {CROWDED_COUNT}; the shortest: {min(failures, key=len)}"
    assert len(unfit) < 0.25 * CROWDED_COUNT
    assert cluster.workers[0].metric("spilled_bytes_total") > 0
