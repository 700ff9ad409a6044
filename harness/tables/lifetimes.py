"""Tables that are made, changed, renamed, dropped and made again, under the same few names.

Files, versions and sizes repeat wherever a writer lets them, so a cache that goes by those gives an old table's rows.
"""

import io
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog

from ..services.s3 import BUCKET, S3
from ..workloads.writes import Place
from .iceberg import NAMESPACE

NAMES = ["t", "u"]
SCHEMA = pa.schema({"n": pa.int64()})


class Writer(Protocol):
    """Its tables have the one column `n`."""

    def create(self, name: str, rows: list[int]) -> None: ...
    def append(self, name: str, rows: list[int]) -> None: ...
    def overwrite(self, name: str, rows: list[int]) -> None: ...
    def drop(self, name: str) -> None: ...
    def rename(self, name: str, to: str) -> None: ...


def lifetimes(writer: Writer, seed: int, steps: int, *, renames: bool = True) -> Iterator[tuple[str, dict]]:
    """Makes random changes. After some it gives all so far, and the rows of each table that there is."""
    rng, tables, history = random.Random(seed), {}, []
    for step in range(steps):
        name, other = rng.sample(NAMES, 2)
        rows = [1000 + 10 * step + n for n in range(3)]
        changes = ["append", "append", "overwrite", "drop", "drop"] + ["rename"] * 2 * (renames and other not in tables)
        change = rng.choice(changes) if name in tables else "create"
        history.append(f"{change} {name}")
        if change == "drop":
            writer.drop(name)
            del tables[name]
        elif change == "rename":
            writer.rename(name, other)
            tables[other] = tables.pop(name)
        else:
            getattr(writer, change)(name, rows)
            tables[name] = tables[name] + rows if change == "append" else rows
        if rng.random() < 0.7:
            yield ", ".join(history), dict(tables)


def questions(table: str, rows: list[int] | None) -> dict[str, list[list] | None]:
    """With their sorted answers, which come from data, from metadata alone, and by pruning. None for no table."""
    if rows is None:
        return {f"SELECT n FROM {table}": None}
    return {
        f"SELECT n FROM {table}": [[n] for n in rows],
        f"SELECT count(*), min(n), max(n) FROM {table}": [[len(rows), rows[0], rows[-1]]],
        f"SELECT n FROM {table} WHERE n = {rows[-1]}": [[rows[-1]]],
    }


class _Files:
    """A folder for each table, whose files are numbered from 0."""

    def __init__(self):
        self._files: dict[str, list[bytes]] = {}

    def create(self, name: str, rows: list[int]) -> None:
        self._files[name] = []
        self.append(name, rows)

    def append(self, name: str, rows: list[int]) -> None:
        pq.write_table(pa.table({"n": rows}), file := io.BytesIO(), compression="none")
        self._add(name, file.getvalue())

    def overwrite(self, name: str, rows: list[int]) -> None:
        """The first file is written over."""
        for number in range(1, len(self._files[name])):
            self._delete(f"{name}/{number}.parquet")
        self.create(name, rows)

    def drop(self, name: str) -> None:
        for number in range(len(self._files.pop(name))):
            self._delete(f"{name}/{number}.parquet")

    def rename(self, name: str, to: str) -> None:
        self._files[to] = []
        for file in self._files[name]:
            self._add(to, file)
        self.drop(name)

    def _add(self, name: str, file: bytes) -> None:
        self._put(f"{name}/{len(self._files[name])}.parquet", file)
        self._files[name].append(file)


class DiskFiles(_Files):
    def __init__(self, folder: Path):
        super().__init__()
        self._folder = folder

    def _put(self, path: str, file: bytes) -> None:
        (self._folder / path).parent.mkdir(exist_ok=True)
        (self._folder / path).write_bytes(file)

    def _delete(self, path: str) -> None:
        (self._folder / path).unlink()


class BucketFiles(_Files):
    def __init__(self, s3: S3, url: str):
        super().__init__()
        self._client, self._prefix = s3.client, url.split("/", 3)[3]

    def _put(self, path: str, file: bytes) -> None:
        self._client.put_object(Bucket=BUCKET, Key=f"{self._prefix}/{path}", Body=file)

    def _delete(self, path: str) -> None:
        self._client.delete_object(Bucket=BUCKET, Key=f"{self._prefix}/{path}")


class PyIceberg:
    """Its tables are on a disk."""

    def __init__(self, catalog: Catalog, namespace: str = NAMESPACE):
        self._catalog, self._namespace = catalog, namespace

    def create(self, name: str, rows: list[int]) -> None:
        self._catalog.create_table((self._namespace, name), SCHEMA).append(pa.table({"n": rows}))

    def append(self, name: str, rows: list[int]) -> None:
        self._catalog.load_table((self._namespace, name)).append(pa.table({"n": rows}))

    def overwrite(self, name: str, rows: list[int]) -> None:
        self._catalog.load_table((self._namespace, name)).overwrite(pa.table({"n": rows}))

    def drop(self, name: str) -> None:
        self._catalog.purge_table((self._namespace, name))

    def rename(self, name: str, to: str) -> None:
        self._catalog.rename_table((self._namespace, name), (self._namespace, to))


class Statements:
    """Holdfast itself."""

    def __init__(self, place: Place):
        self._run = place.run

    def create(self, name: str, rows: list[int]) -> None:
        self._run(f"CREATE TABLE {name} AS SELECT unnest({rows}) AS n")

    def append(self, name: str, rows: list[int]) -> None:
        self._run(f"INSERT INTO {name} SELECT unnest({rows})")

    def overwrite(self, name: str, rows: list[int]) -> None:
        self._run(f"CREATE OR REPLACE TABLE {name} AS SELECT unnest({rows}) AS n")

    def drop(self, name: str) -> None:
        self._run(f"DROP TABLE {name}")

    def rename(self, name: str, to: str) -> None:
        self._run(f"ALTER TABLE {name} RENAME TO {to}")
