"""Checks answers after a run, so that DuckDB does not compete with the engine that is being timed."""

import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow as pa

from harness import Oracle
from harness.answers.compare import Expected, WrongAnswer
from harness.clients.client import rows_of

from .queries import Query

_CORES = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Fingerprint:
    """Stands in for an export, which is too large to keep."""

    rows: int
    digest: int

    @classmethod
    def of(cls, table: pa.Table, *, ordered: bool) -> "Fingerprint":
        columns = [f"{name}::VARCHAR" for name in table.column_names] + ["row_number() OVER ()"] * ordered
        with duckdb.connect(config={"threads": 2}) as db:
            db.register("export", table)
            sql = f"SELECT count(*), sum(digest) FROM (SELECT hash({', '.join(columns)}) AS digest FROM export)"
            return cls(*db.execute(sql).fetchone())

    def check(self, other: "Fingerprint") -> None:
        if other != self:
            raise WrongAnswer(f"got {other} where {self} was expected")


@dataclass(frozen=True)
class Answer:
    query: Query
    value: pa.Table | Fingerprint
    # How many live files its snapshot may hold: from those there at submit to those begun by acceptance.
    snapshots: range = range(1)

    @classmethod
    def keep(cls, query: Query, table: pa.Table, snapshots: range = range(1)) -> "Answer":
        value = Fingerprint.of(table, ordered="ORDER BY" in query.sql) if query.kind == "export" else table
        return cls(query, value, snapshots if query.reads_live_events else range(1))


class Checker:
    """Remembers what DuckDB said, for the next run with the same queries."""

    def __init__(self, tables: Path, live_files: Sequence[Path] = ()):
        self._tables, self._live_files = tables, list(live_files)
        self._expected: dict[tuple[Query, int], Expected | Fingerprint] = {}

    def faults(self, answers: Iterable[Answer]) -> list[str]:
        answers = list(answers)
        self._learn({(answer.query, snapshot) for answer in answers for snapshot in answer.snapshots})
        return [fault for answer in answers if (fault := self._fault(answer))]

    def _fault(self, answer: Answer) -> str | None:
        value = answer.value if isinstance(answer.value, Fingerprint) else rows_of(answer.value)
        fault = None
        for snapshot in answer.snapshots:
            try:
                return self._expected[answer.query, snapshot].check(value)
            except WrongAnswer as wrong:
                fault = f"wrong answer to {answer.query.sql}\n{wrong}"
        return fault

    def _learn(self, wanted: set[tuple[Query, int]]) -> None:
        missing = wanted - self._expected.keys()
        oracle = Oracle(self._tables, threads=_CORES)
        oracle.db.execute("SET GLOBAL parquet_metadata_cache = true")
        events = sorted(self._tables.glob("tracking_events/*.parquet"))

        def ask(query: Query) -> Expected | Fingerprint:
            if query.kind != "export":
                return oracle.expected(query.sql)
            with oracle.db.cursor() as cursor:
                return Answer.keep(query, cursor.sql(query.sql).to_arrow_table()).value

        for snapshot in {snapshot for _, snapshot in missing}:
            if events:
                oracle.register("tracking_events", events + self._live_files[:snapshot])
            queries = [query for query, its in missing if its == snapshot]
            with ThreadPoolExecutor(4) as pool:
                self._expected.update(zip(((q, snapshot) for q in queries), pool.map(ask, queries), strict=True))
        oracle.db.close()
