"""Runs the queries of one seed on a cluster of its own, and judges their answers."""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa

from ...answers.compare import WrongAnswer
from ...answers.oracle import Oracle
from ...clients.client import Client, QueryFailed
from ...cluster import Cluster
from ...services.s3 import s3_env
from .functions import FUNCTION_SHAPES
from .queries import SHAPES, Query, query
from .tables import Schema, write_tables

# Enough for every optimization to act.
CHARTS_OF_A_SEED = 8 * len(SHAPES)
QUERIES_OF_A_SEED = CHARTS_OF_A_SEED + len(FUNCTION_SHAPES)
# A large ordered window is spread only over eight slots or more. All other settings are the defaults.
# So few workers would never merge a shuffle.
COORDINATOR = {"merge_above_holders": 1}
WORKERS, WORKER = 2, {"cores": 4, "memory": "4GiB"}
QUERIES_AT_ONCE = 3


@dataclass
class Findings:
    queries: int = 0
    # Those whose answer had rows.
    answered: int = 0
    # Each says how to replay it.
    failures: list[str] = field(default_factory=list)
    # In how many queries each optimization has acted. It has every one that the engine knows.
    fired: Counter[str] = field(default_factory=Counter)

    @property
    def never_fired(self) -> list[str]:
        return [name for name, queries in self.fired.items() if queries == 0]

    def add(self, other: "Findings") -> None:
        self.queries += other.queries
        self.answered += other.answered
        self.failures += other.failures
        self.fired.update(other.fired)


def search(
    folder: Path,
    seed: int,
    numbers: Iterable[int] = range(QUERIES_OF_A_SEED),
    *,
    duckdb_only: bool = False,
    deadline: float = float("inf"),
    report: Callable[[str], None] = print,
) -> Findings:
    """No query begins after the `deadline`, which is on the clock of `time.monotonic`."""
    oracle, findings = Oracle(threads=2), Findings()
    tables, schema = write_tables(folder / "data", seed, oracle)
    # With made-up keys, no node asks a cloud for any.
    cluster = Cluster(
        folder / "cluster", tables, coordinator=COORDINATOR, worker=WORKER, env=s3_env("http://127.0.0.1:9")
    )
    with cluster, ThreadPoolExecutor(QUERIES_AT_ONCE) as pool:
        judge = _Judge(cluster.start(workers=WORKERS).client(), oracle, duckdb_only)
        findings.fired.update({} if duckdb_only else dict.fromkeys(optimizations(judge.client), 0))

        def try_query(number: int) -> Findings:
            if time.monotonic() > deadline:
                return Findings()
            found = judge.judge(tried := _query(seed, number, schema))
            replay = f"python -m harness.random_sql.search --seed {seed} --query {number}"
            found.failures = [f"{replay}\n{tried.text}\n{failure}\n" for failure in found.failures]
            for failure in found.failures:
                report(failure)
            return found

        for found in pool.map(try_query, numbers):
            findings.add(found)
    return findings


def _query(seed: int, number: int, schema: Schema) -> Query:
    if CHARTS_OF_A_SEED <= number < QUERIES_OF_A_SEED:
        return FUNCTION_SHAPES[number - CHARTS_OF_A_SEED](random.Random(f"{seed} {number}"))
    return query(seed, number, schema)


def optimizations(client: Client) -> list[str]:
    """The engine lists them when it is given a name that it does not know."""
    try:
        client.submit("SELECT 1", disabled_optimizations="?")
    except QueryFailed as error:
        if names := error.message.partition("some of: ")[2]:
            return names.split(", ")
    raise ValueError("this build cannot disable optimizations, so it can only be compared with DuckDB")


@dataclass(frozen=True)
class _Judge:
    client: Client
    oracle: Oracle
    duckdb_only: bool

    def judge(self, tried: Query) -> Findings:
        if self.duckdb_only and not tried.is_portable:
            return Findings()
        try:
            result = self.client.query(tried.text)
            expected = self.oracle.table(tried.sql) if tried.is_portable else self.without("all", tried.sql)
        except QueryFailed as error:
            return Findings(queries=1, failures=[f"It failed: {error}"])
        fired = sorted({name for it in self.client.profile(result.id).stages for name in it.get("optimizations", ())})
        found = Findings(queries=1, answered=int(len(result.table) > 0), fired=Counter(fired))
        plain = None if self.duckdb_only or not tried.is_portable else self.fault_without("all", tried, expected)
        fault = self.fault(result.table, tried, expected)
        if fault and (plain or self.duckdb_only):
            found.failures.append(f"It is wrong{' also without the optimizations' if plain else ''}: {fault}")
        elif fault:
            blamed = [name for name in fired if not self.fault_without(name, tried, expected)]
            found.failures.append(f"It is wrong: {fault}\nOf {fired}, it is right without any one of {blamed}.")
        elif plain:
            found.failures.append(f"It is wrong only without the optimizations: {plain}")
        return found

    def without(self, disabled: str, sql: str) -> pa.Table:
        return self.client.query(sql, disabled_optimizations=disabled, reuse=False).table

    def fault_without(self, disabled: str, tried: Query, expected: pa.Table) -> Exception | None:
        try:
            return self.fault(self.without(disabled, tried.text), tried, expected)
        except QueryFailed as error:
            return error

    def fault(self, answer: pa.Table, tried: Query, expected: pa.Table) -> WrongAnswer | None:
        try:
            self.oracle.compare(answer, expected, in_order=tried.is_ordered, rows=tried.any_rows)
        except WrongAnswer as error:
            return error
        return None
