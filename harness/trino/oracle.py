"""A real Trino, over the same files, says what the answer is: its rows, and its columns' names and types."""

import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from ..answers.compare import WrongAnswer
from .answers import Answer, Endpoint, Verdict, judge

_TYPES = {
    pa.bool_(): "boolean",
    pa.int32(): "integer",
    pa.int64(): "bigint",
    pa.float32(): "real",
    pa.float64(): "double",
    pa.string(): "varchar",
    pa.string_view(): "varchar",
    pa.date32(): "date",
    pa.timestamp("us"): "timestamp(6)",
}


class TrinoOracle:
    """Each folder of Parquet files below `tables` is a table. Safe to share between threads."""

    def __init__(self, trino_url: str, tables: Path):
        self.trino = Endpoint(trino_url, "hive", f"s{uuid.uuid4().hex}")
        self.trino.rows(f"CREATE SCHEMA {self.trino.schema}")
        for folder in sorted(tables.iterdir()):
            if folder.name == "dbgen_version":  # It has a time of day, which Hive's tables cannot.
                continue
            schema = pq.read_schema(next(folder.glob("*.parquet")))
            columns = ", ".join(f'"{field.name}" {_sql_type(field.type)}' for field in schema)
            place = f"format = 'PARQUET', external_location = 'local://{folder}'"
            self.trino.rows(f'CREATE TABLE "{folder.name}" ({columns}) WITH ({place})')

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
    return f"decimal({type.precision}, {type.scale})" if pa.types.is_decimal(type) else _TYPES[type]
