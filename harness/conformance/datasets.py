"""The same rows for both engines: Trino's tiny TPC-H and TPC-DS.

Parquet knows no lengths of text, so Trino reads its tables through views in which all text is `varchar`.
"""

import dataclasses
import datetime
import decimal
import re
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from ..paths import DATA, build_once
from ..trino.answers import Endpoint

ORDERS = 2
_TYPES = {"bigint": pa.int64(), "integer": pa.int32(), "double": pa.float64(), "varchar": pa.string()}


def _tables(trino: Endpoint, dataset: str) -> list[str]:
    return [name for (name,) in trino.rows(f"SHOW TABLES FROM {dataset}.tiny") if name != "dbgen_version"]


def on_trino(url: str, dataset: str) -> Endpoint:
    trino = Endpoint(url, "memory", f"tiny_{dataset}")
    trino.rows(f"CREATE SCHEMA IF NOT EXISTS {trino.schema}")
    for table in set(_tables(trino, dataset)) - {name for (name,) in trino.rows("SHOW TABLES")}:
        columns = []
        for name, kind, *_ in trino.rows(f"DESCRIBE {dataset}.tiny.{table}"):
            text = f"CAST({name} AS varchar)"
            value = f"rtrim({text})" if kind.startswith("char") else text if kind.startswith("varchar") else name
            columns.append(f"{value} AS {name}")
        trino.rows(f"CREATE OR REPLACE VIEW {table} AS SELECT {', '.join(columns)} FROM {dataset}.tiny.{table}")
    return trino


def reordered(trino: Endpoint) -> list[Endpoint]:
    """The same tables with their rows in other orders, which show what a statement leaves open."""
    others = [dataclasses.replace(trino, schema=f"{trino.schema}_order_{number}") for number in range(ORDERS)]
    for number, other in enumerate(others):
        other.rows(f"CREATE SCHEMA IF NOT EXISTS {other.schema}")
        for table in {name for (name,) in trino.rows("SHOW TABLES")} - {name for (name,) in other.rows("SHOW TABLES")}:
            key = ", ".join(name for name, *_ in trino.rows(f"DESCRIBE {table}"))
            order = f"xxhash64(to_utf8(json_format(CAST(ROW({number}, {key}) AS json))))"
            # Trino drops an ORDER BY that has no LIMIT.
            other.rows(f"CREATE TABLE {table} AS SELECT * FROM {trino.schema}.{table} ORDER BY {order} LIMIT 1000000")
    return others


def as_parquet(trino: Endpoint, dataset: str) -> Path:
    def build(folder: Path) -> None:
        for table in _tables(trino, dataset):
            export(trino, table, folder)

    return build_once(DATA / f"trino-tiny-{dataset}", build)


def export(trino: Endpoint, table: str, tables: Path) -> None:
    answer = trino.ask(f"TABLE {table}")
    assert answer.error is None, answer
    columns = [_array([row[n] for row in answer.rows], kind) for n, kind in enumerate(answer.types)]
    (tables / table).mkdir(parents=True)
    pq.write_table(pa.table(columns, names=answer.names), tables / table / "0.parquet", row_group_size=10_000)


def _array(values: list, kind: str) -> pa.Array:
    if kind == "date":
        return pa.array([value and datetime.date.fromisoformat(value) for value in values], pa.date32())
    if kind == "timestamp(3)":
        return pa.array([value and datetime.datetime.fromisoformat(value) for value in values], pa.timestamp("ms"))
    if kind == "array(varchar)":
        return pa.array(values, pa.list_(pa.string()))
    if digits := re.fullmatch(r"decimal\((\d+), ?(\d+)\)", kind):
        return pa.array(
            [value and decimal.Decimal(value) for value in values], pa.decimal128(*map(int, digits.groups()))
        )
    return pa.array(values, _TYPES[kind])
