"""The right answers: DuckDB on one machine, over its own copy of the rows."""

import duckdb
import pyarrow as pa

from check import tables, texts
from check.clients.client import as_json


class Oracle:
    def __init__(self, seed: int):
        self._db = duckdb.connect(config={"threads": 2})
        self._answers: dict[str, list[tuple]] = {}
        batches = pa.concat_tables(tables.batch(seed, number) for number in range(tables.BATCHES))
        for name, table in (tables.fixed(seed) | texts.fixed(seed) | {"all_batches": batches}).items():
            self._db.from_arrow(table).create(name)

    def answer(self, sql: str) -> list[tuple]:
        if sql not in self._answers:
            self._answers[sql] = self.run(sql)
        return self._answers[sql]

    def run(self, sql: str) -> list[tuple]:
        return [tuple(map(as_json, row)) for row in self._db.execute(sql).fetchall()]
