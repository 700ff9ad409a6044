"""Another program that commits to tables while they are queried, and records when each version could be seen."""

import itertools
import random
from collections.abc import Iterator

from check import tables, texts
from check.bucket import Bucket
from check.clients.iceberg import IcebergTable
from check.journal import now, sleep_until
from check.plan import Plan
from check.record import Record

# A table is then left for a new one, so that queries cost the same all through a run.
COMMITS_PER_TABLE = 20
PAUSE_SECONDS = {"appended": 1.5, "overwritten": 3, "iceberg": 1.5}
TEXT_PAUSE_SECONDS = 3

# The files to upload, of which the last one commits, and the batches that the table then has.
Commit = tuple[dict[str, bytes], list[int]]


def load_fixed_tables(plan: Plan, bucket: Bucket) -> None:
    for name, table in tables.fixed(plan.seed).items():
        rows = table.num_rows // tables.FILES[name]
        for n in range(tables.FILES[name]):
            part = tables.parquet(table.slice(n * rows, rows), row_group_size=5_000, **tables.LAYOUTS.get(name, {}))
            bucket.put(f"tables/{name}/{n:02}.parquet", part)
    for path, content in texts.files(plan.seed).items() if plan.is_full else ():
        bucket.put(f"tables/{path}", content)


class Writer:
    def __init__(self, plan: Plan, record: Record, kind: str):
        self._plan = plan
        self._record = record
        self._kind = kind
        self._bucket = Bucket(plan)
        self._draw = random.Random(f"{plan.seed} {kind}")
        self._commits = self._all_commits()
        # The table that is being changed now.
        self.table = self._commit()

    def run(self) -> None:
        while now() < self._plan.end:
            sleep_until(now() + self._draw.uniform(0, 2 * PAUSE_SECONDS.get(self._kind, TEXT_PAUSE_SECONDS)))
            self.table = self._commit()

    def _commit(self) -> str:
        table, (files, batches) = next(self._commits)
        for key, body in files.items():
            began = now()
            self._bucket.put(key, body)
        self._record.add(event="commit", table=table, batches=batches, t0=began, t1=now())
        return table

    def _all_commits(self) -> Iterator[tuple[str, Commit]]:
        commits = {
            "appended": self._append,
            "overwritten": self._overwrite,
            "iceberg": self._iceberg,
            "appended_json": self._append_json,
            "overwritten_csv": self._overwrite_csv,
        }[self._kind]
        for generation in itertools.count():
            table = f"{self._kind}_{generation}"
            for commit in commits(table, self._draw.sample(range(tables.BATCHES), COMMITS_PER_TABLE)):
                yield table, commit

    def _append(self, table: str, numbers: list[int]) -> Iterator[Commit]:
        for n, number in enumerate(numbers):
            file = tables.parquet(tables.batch(self._plan.seed, number))
            yield {f"tables/{table}/{number:02}.parquet": file}, numbers[: n + 1]

    def _overwrite(self, table: str, numbers: list[int]) -> Iterator[Commit]:
        """Every version has the same size and layout, so a stale footer or cache would read the next without error."""
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False, "row_group_size": 500}
        for number in numbers:
            file = tables.parquet(tables.batch(self._plan.seed, number), **plain)
            yield {f"tables/{table}/only.parquet": file}, [number]

    def _append_json(self, table: str, numbers: list[int]) -> Iterator[Commit]:
        for n, number in enumerate(numbers):
            file = texts.as_json_lines(tables.batch(self._plan.seed, number))
            yield {f"tables/{table}/{number:02}.jsonl": file}, numbers[: n + 1]

    def _overwrite_csv(self, table: str, numbers: list[int]) -> Iterator[Commit]:
        for number in numbers:
            yield {f"tables/{table}/only.csv": texts.as_csv(tables.batch(self._plan.seed, number))}, [number]

    def _iceberg(self, table: str, numbers: list[int]) -> Iterator[Commit]:
        iceberg, held = IcebergTable(self._plan.data, table, tables.batch(0, 0).schema), []
        for number in numbers:
            remove = held.pop(self._draw.randrange(len(held))) if len(held) > 1 and self._draw.random() < 0.4 else None
            add = None
            if remove is None or self._draw.random() < 0.7:
                add = tables.batch(self._plan.seed, number)
                held.append(number)
            yield iceberg.commit(add, remove), list(held)
