"""A real Trino, over the same files, says what the answer is: its rows, and its columns' names and types."""

import contextlib
import uuid
from collections.abc import Iterable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from ..answers.compare import WrongAnswer
from .answers import Answer, Endpoint, Verdict, judge

_TYPES = {
    pa.bool_(): "boolean",
    **{pa.int8(): "tinyint", pa.int16(): "smallint", pa.int32(): "integer", pa.int64(): "bigint"},
    pa.float32(): "real",
    pa.float64(): "double",
    **dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], "varchar"),
    **dict.fromkeys([pa.binary(), pa.large_binary(), pa.binary_view()], "varbinary"),
    pa.date32(): "date",
    **{pa.timestamp(unit): "timestamp(6)" for unit in ("ms", "us", "ns")},
}


class TrinoOracle:
    """Each folder of Parquet files below `tables` is a table, if Hive has its types. Safe to share between threads."""

    def __init__(self, trino_url: str, tables: Path, only: Iterable[str] | None = None):
        self.trino = Endpoint(trino_url, "hive", f"s{uuid.uuid4().hex}")
        self.trino.rows(f"CREATE SCHEMA {self.trino.schema}")
        for folder in sorted(tables.iterdir()):
            if only is None or folder.name in only:
                with contextlib.suppress(KeyError):
                    columns = _columns(pq.read_schema(next(folder.glob("*.parquet"))))
                    place = f"format = 'PARQUET', external_location = 'local://{folder}'"
                    self.trino.ask(f'CREATE TABLE "{folder.name}" ({columns}) WITH ({place})')

    def ask(self, sql: str) -> Answer:
        return self.trino.ask(sql)

    def check(self, sql: str, url: str) -> Answer:
        """Gives Trino's answer. Unless that is an error, raises WrongAnswer if the coordinator's is another."""
        theirs = self.ask(sql)
        if theirs.error is None:
            ours = Endpoint(url).ask(sql)
            verdict = judge(sql, ours, theirs, self.ask)
            if verdict not in (Verdict.SAME, Verdict.OPEN) or (ours.names, ours.types) != (theirs.names, theirs.types):
                raise WrongAnswer(f"{verdict.value}:\n  ours    {ours}\n  Trino's {theirs}")
        return theirs


def _sql_type(type: pa.DataType) -> str:
    if pa.types.is_decimal(type):
        return f"decimal({type.precision}, {type.scale})"
    if pa.types.is_dictionary(type):
        return _sql_type(type.value_type)
    if pa.types.is_map(type):
        return f"map({_sql_type(type.key_type)}, {_sql_type(type.item_type)})"
    if pa.types.is_struct(type):
        return f"row({_columns(type)})"
    return f"array({_sql_type(type.value_type)})" if pa.types.is_nested(type) else _TYPES[type]


def _columns(fields: Iterable[pa.Field]) -> str:
    return ", ".join(f'"{field.name}" {_sql_type(field.type)}' for field in fields)
