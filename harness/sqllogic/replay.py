"""Plays one file of the corpus. DataFusion runs the statements, and so keeps the tables; each query then runs on a
cluster, over those tables split into files, and on DataFusion alone, over the same rows."""

import itertools
import random
import re
import shutil
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from ..answers.single_node import SingleNodeError, single_node
from ..clients.client import Client, QueryFailed
from ..trino.answers import Endpoint, Verdict, judge
from ..trino.oracle import TrinoOracle
from .answers import rows_of, same_answer, without_limit
from .corpus import Record, records
from .explained import explanation, fingerprint
from .keeper import Keeper

FILES_PER_TABLE = 3
SHUFFLES = 30
MAX_ROWS = 50_000
NOT_ABOUT_DATA = re.compile(
    r"arrow_typeof|arrow_field|arrow_metadata|information_schema|\b(now|random|rand|uuid|version|today)\s*\("
    r"|current_(date|time)",
    re.I,
)


@dataclass(frozen=True)
class Outcome:
    record: Record
    verdict: str
    """One of same, explained, different, refused and skipped."""
    reason: str
    """One of a few, for counting."""
    detail: str = ""


class Replay:
    def __init__(self, client: Client, folder: Path, scratch: Path, url: str, trino_url: str):
        """`folder` is the cluster's tables, and nobody else's."""
        self.client, self.folder, self.scratch = client, folder, scratch
        self.url, self.trino_url = url, trino_url
        self.written: dict[str, pa.Table] = {}
        self.versions = itertools.count()

    def play(self, path: Path) -> Iterator[Outcome]:
        keeper = Keeper(self.scratch)
        for record in records(path):
            if record.is_query:
                yield Outcome(record, *self._query(keeper, record))
            else:
                keeper.execute(record.sql)

    def _query(self, keeper: Keeper, record: Record) -> tuple[str, ...]:
        sql = record.sql
        if NOT_ABOUT_DATA.search(sql):
            return "skipped", "asks about the engine, the clock or chance"
        if re.search(r"\barrow_(try_)?cast\b", sql, re.I):
            return "skipped", "names Arrow's types, which SQL does not have"
        names = set(re.findall(r"\w+", sql.lower())) & keeper.names()
        try:
            tables = {name: self._publish(name, keeper.rows(name)) for name in sorted(names)}
        except (SingleNodeError, pa.ArrowException, ValueError):
            return "skipped", "its table cannot be written as Parquet"
        try:
            expected = single_node(sql, tables)
        except SingleNodeError as error:
            if re.search(r"table '.*' not found", str(error)):
                return "skipped", "its table needs a file or a fixture that the crate lacks", str(error)
            return "skipped", "DataFusion refuses it, with our settings and these tables", str(error)
        if expected.num_rows > MAX_ROWS:
            return "skipped", "its answer is too large"
        try:
            result = self.client.query(sql)
        except QueryFailed as error:
            return "refused", error.code, error.message
        if same_answer(sql, result.table, expected):
            is_spread = self.client.status(result.id)["stats"]["tasks"] > 1
            return "same", "in several tasks" if is_spread else "in one task"
        if self._is_trinos_answer(sql, tables):
            return "same", "as Trino, which DataFusion is not"
        return _judge_difference(record, tables, result.table, expected)

    def _is_trinos_answer(self, sql: str, tables: Iterable[str]) -> bool:
        trino, statement = TrinoOracle(self.trino_url, self.folder, only=tables), sql.rstrip().removesuffix(";")
        ours, theirs = Endpoint(self.url).ask(statement), trino.ask(statement)
        # Hive's columns cannot have every type that Parquet's can.
        agreed = (Verdict.SAME, Verdict.OPEN, Verdict.OTHER_TYPE)
        return theirs.error is None and judge(statement, ours, theirs, trino.ask) in agreed

    def _publish(self, name: str, table: pa.Table) -> pa.Table:
        """Makes these rows the cluster's table, and gives them as they read back."""
        folder = self.folder / name
        if table.num_rows > MAX_ROWS:
            raise ValueError("too many rows")
        if name not in self.written or not self.written[name].equals(table):
            self.written.pop(name, None)
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            version, size = next(self.versions), max(1, -(-table.num_rows // FILES_PER_TABLE))
            for part in range(FILES_PER_TABLE):
                pq.write_table(table.slice(part * size, size), folder / f"{version}-{part}.parquet")
            self.written[name] = table
        return _as_scanned(pa.concat_tables(pq.ParquetFile(file).read() for file in sorted(folder.iterdir())))


def _as_scanned(table: pa.Table) -> pa.Table:
    """In Parquet, as we read it, an instant has no zone but UTC and a list has no fixed size."""

    def scanned(type: pa.DataType) -> pa.DataType:
        if isinstance(type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
            return pa.list_(scanned(type.value_type))
        return pa.timestamp(type.unit, "UTC") if pa.types.is_timestamp(type) and type.tz else type

    # Written and read once more, a list that is NULL has no items hidden beneath it.
    schema, buffer = pa.schema(field.with_type(scanned(field.type)) for field in table.schema), pa.BufferOutputStream()
    pq.write_table(table.cast(schema), buffer, use_compliant_nested_type=False)
    return pq.ParquetFile(buffer.getvalue()).read().combine_chunks()


def _judge_difference(
    record: Record, tables: dict[str, pa.Table], answer: pa.Table, expected: pa.Table
) -> tuple[str, ...]:
    sql, rows = record.sql, rows_of(answer)
    unlimited = without_limit(sql, expected.column_names)
    if unlimited and same_answer(sql, answer, expected, allowed=single_node(unlimited, tables)):
        return "same", "but for the choice that its LIMIT leaves"
    if reason := explanation(record.place, rows):
        return "explained", reason
    if any(not same_answer(sql, other, expected) for other in _on_shuffled_rows(sql, tables)):
        return "skipped", "its answer depends on the order of a table's rows"
    return "different", "", f"{fingerprint(rows)} {rows[:12]}\ninstead of\n{rows_of(expected)[:12]}"


def _on_shuffled_rows(sql: str, tables: dict[str, pa.Table]) -> Iterator[pa.Table]:
    rng = random.Random(0)

    def shuffled(table: pa.Table) -> pa.Table:
        rows = [table.slice(row, 1) for row in rng.sample(range(table.num_rows), table.num_rows)]
        return pa.concat_tables(rows).combine_chunks() if rows else table

    for _ in range(SHUFFLES if tables else 0):
        with suppress(SingleNodeError):
            yield single_node(sql, {name: shuffled(table) for name, table in tables.items()})
