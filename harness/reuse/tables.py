"""Tables of events in each kind of storage. Each change is made both there and in DuckDB's copy, which is the model."""

import random
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog
from pyiceberg.types import LongType

from ..tables.iceberg import NAMESPACE, data_files, delete_equal, delete_positions

DAYS = 10
ROWS_PER_DAY = 12_000
# Iceberg cuts bounds of text after 16 characters, so all values with this prefix have the same bounds.
PREFIX = "a-prefix-that-is-longer-than-a-bound-"


@dataclass
class Storage:
    """`write` runs a statement on Holdfast. `folder` holds the folder tables, and those that `catalog` writes."""

    rng: random.Random
    model: duckdb.DuckDBPyConnection
    write: Callable[[str], list[tuple]]
    catalog: Catalog
    folder: Path

    def save(self, select: str, name: str) -> None:
        """Files with equally many rows and NULLs have the same size, so a size tells nothing of a change."""
        (path := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        rows, hidden = self.model.sql(select).to_arrow_table(), self.folder / ".new"
        pq.write_table(rows, hidden, row_group_size=1000, compression="none", use_dictionary=["status"])
        hidden.replace(path)


class Events:
    name: str
    # The names of the methods that change it.
    changes: tuple[str, ...]

    def __init__(self, storage: Storage):
        self.storage, self.rng, self.model, self.days = storage, storage.rng, storage.model, 0
        self.create()

    def create(self) -> None:
        raise NotImplementedError

    def append(self) -> None:
        raise NotImplementedError

    def rows_of_day(self, day: int) -> str:
        """`seconds` grows with `id`, but has NULLs. The doubles are halves, whose sums are exact in any order.

        `fee` is last, so that only its field id changes when it is dropped and added again.
        """
        salt = self.rng.randrange(1000)
        return f"""SELECT n AS id, {day}::bigint AS day, CASE WHEN n % 50 > 0 THEN n * 7 END AS seconds,
            DATE '2027-01-01' + {day} AS shipped, CASE WHEN n % 23 > 0 THEN (n + {salt}) % 10 END AS lane,
            ((n + {salt}) % 97)::int AS cents, (n + {salt}) % 5 AS tax, (n + {salt}) % 8 * 0.5::double AS weight,
            CASE WHEN n % 9 > 0 THEN '{PREFIX}' || (n % 4) END AS status, (n + {salt}) % 13 AS fee
            FROM range({day * ROWS_PER_DAY}, {(day + 1) * ROWS_PER_DAY}) t(n)"""

    def new_day(self) -> str:
        """Adds a day to the model, and returns the query of its rows."""
        rows = self.rows_of_day(self.days)
        into = f"INSERT INTO {self.name} BY NAME" if self.days else f"CREATE OR REPLACE TABLE {self.name} AS"
        self.model.execute(f"{into} {rows}")
        self.days += 1
        return rows


class Written(Events):
    """An Iceberg table that Holdfast writes. Version 2 gets position deletes, and version 3 deletion vectors."""

    changes = (
        "create",
        "append",
        "delete",
        "update",
        "drop_oldest",
        "compact",
        "roll_back",
        "replace_column",
        "swap_columns",
        "widen_column",
    )

    def __init__(self, storage: Storage, version: int):
        self.name, self.version = f"local.default.written{version}", version
        super().__init__(storage)

    def create(self) -> None:
        self.days, partitioning = 0, self.rng.choice(["day", "shipped", "truncate(id, 20000)"])
        properties = f"format_version = {self.version}, partitioning = ARRAY['{partitioning}']"
        self.storage.write(f"DROP TABLE IF EXISTS {self.name}")
        self.storage.save(" UNION ALL ".join(self.new_day() for _ in range(DAYS)), "staged/0.parquet")
        self.storage.write(f"CREATE TABLE {self.name} WITH ({properties}) AS TABLE staged")

    def append(self) -> None:
        self.storage.save(rows := self.new_day(), "staged/0.parquet")
        self.storage.write(f"INSERT INTO {self.name} ({', '.join(self.model.sql(rows).columns)}) TABLE staged")

    def delete(self) -> None:
        self._run(f"DELETE FROM {self.name} WHERE {self._some_rows()}")

    def update(self) -> None:
        self._run(f"UPDATE {self.name} SET cents = cents + 1 WHERE {self._some_rows()}")

    def drop_oldest(self) -> None:
        self.append()
        [(oldest,)] = self.model.sql(f"SELECT min(day) FROM {self.name}").fetchall()
        self._run(f"DELETE FROM {self.name} WHERE day = {oldest}")

    def compact(self) -> None:
        self.update()
        self.storage.write(f"ALTER TABLE {self.name} EXECUTE optimize")
        self.storage.write(f"ALTER TABLE {self.name} EXECUTE optimize_manifests")

    def roll_back(self) -> Callable[[], None]:
        """Deletes some rows, and returns the change that brings them back."""
        refs = f'local.default."written{self.version}$refs"'
        [(snapshot,)] = self.storage.write(f"SELECT snapshot_id FROM {refs} WHERE name = 'main'")
        self.model.execute(f"CREATE OR REPLACE TABLE earlier AS FROM {self.name}")
        self.delete()

        def restore() -> None:
            self.storage.write(f"ALTER TABLE {self.name} EXECUTE rollback_to_snapshot({snapshot})")
            self.model.execute(f"CREATE OR REPLACE TABLE {self.name} AS FROM earlier")

        return restore

    def replace_column(self) -> None:
        self._run(f"ALTER TABLE {self.name} DROP COLUMN fee")
        self._run(f"ALTER TABLE {self.name} ADD COLUMN fee bigint")

    def swap_columns(self) -> None:
        for old, new in [("fee", "spare"), ("tax", "fee"), ("spare", "tax")]:
            self._run(f"ALTER TABLE {self.name} RENAME COLUMN {old} TO {new}")

    def widen_column(self) -> None:
        self._run(f"ALTER TABLE {self.name} ALTER COLUMN cents SET DATA TYPE bigint")

    def _some_rows(self) -> str:
        return f"id % 101 = {self.rng.randrange(101)} AND day % 3 = {self.rng.randrange(3)}"

    def _run(self, sql: str) -> None:
        self.storage.write(sql)
        self.model.execute(sql)


class Streamed(Events):
    """An Iceberg table that another engine writes, so Holdfast is told of no change."""

    name = "streamed"
    changes = ("create", "append", "delete_by_equality", "delete_by_position", "replace_column")

    def create(self) -> None:
        catalog, name, self.days = self.storage.catalog, f"{NAMESPACE}.{self.name}", 0
        if catalog.table_exists(name):
            catalog.drop_table(name)
            shutil.rmtree(self.storage.folder / self.name)
        self.table = catalog.create_table(name, self.model.sql(self.rows_of_day(0)).to_arrow_table().schema)
        for _ in range(DAYS):
            self.append()

    def append(self) -> None:
        self.table.append(self.model.sql(self.new_day()).to_arrow_table())

    def delete_by_equality(self) -> None:
        column, count = self.rng.choice([("cents", 97), ("id", self.days * ROWS_PER_DAY)])
        values = self.rng.sample(range(count), 2)
        delete_equal(self.table, {column: values})
        self.model.execute(f"DELETE FROM {self.name} WHERE {column} IN {tuple(values)}")

    def delete_by_position(self) -> None:
        day, positions = self.rng.randrange(self.days), self.rng.sample(range(ROWS_PER_DAY), 5)
        delete_positions(self.table, data_files(self.table)[day], positions)
        self.model.execute(f"DELETE FROM {self.name} WHERE id - {day * ROWS_PER_DAY} IN {tuple(positions)}")

    def replace_column(self) -> None:
        self.table.update_schema().delete_column("fee").commit()
        self.table.update_schema().add_column("fee", LongType()).commit()
        self.model.execute(f"UPDATE {self.name} SET fee = NULL")


class Folder(Events):
    """Parquet files, with a folder for each day."""

    name = "folder"
    changes = ("create", "append", "replace_file", "drop_oldest")

    def create(self) -> None:
        self.oldest = self.days = 0
        shutil.rmtree(self.storage.folder / self.name, ignore_errors=True)
        for _ in range(DAYS):
            self.append()

    def append(self) -> None:
        self._save(self.days, self.new_day())

    def replace_file(self) -> None:
        day = self.rng.randrange(self.oldest, self.days)
        self._save(day, rows := self.rows_of_day(day))
        self.model.execute(f"DELETE FROM {self.name} WHERE day = {day}; INSERT INTO {self.name} {rows}")

    def drop_oldest(self) -> Callable[[], None]:
        """Adds a day, and returns the change that drops the oldest and leaves all other files as they are."""
        self.append()

        def drop() -> None:
            shutil.rmtree(self.storage.folder / self.name / f"day={self.oldest}")
            self.model.execute(f"DELETE FROM {self.name} WHERE day = {self.oldest}")
            self.oldest += 1

        return drop

    def _save(self, day: int, rows: str) -> None:
        self.storage.save(f"SELECT * EXCLUDE day FROM ({rows})", f"{self.name}/day={day}/0.parquet")
