"""DuckDB, over the same files, says what the answer is."""

import copy
import json
import re
from collections.abc import Iterable
from pathlib import Path

import duckdb
import pyarrow as pa

from ..clients.client import Result, rows_of
from . import nans
from .compare import Expected, WrongAnswer, runs_of

# Where SQL leaves a choice, DuckDB is set to make Holdfast's.
DIALECT = {"integer_division": True}
# What a query's comments for the oracle may call. DuckDB's own `greatest` and `least` pass over a NULL.
MACROS = [
    *nans.MACROS,
    *(
        f"CREATE MACRO strict_{name}(a, b) AS CASE WHEN a IS NOT NULL AND b IS NOT NULL THEN {name}(a, b) END"
        for name in ("greatest", "least")
    ),
]


class Oracle:
    """Each folder of Parquet files below `tables` is a view. Safe to share between threads."""

    def __init__(self, tables: Path | None = None, *, threads: int = 4):
        self.db = duckdb.connect(config={"threads": threads, "autoinstall_known_extensions": False})
        for name, value in {**DIALECT, "TimeZone": "UTC"}.items():
            self.db.execute(f"SET GLOBAL {name} = '{value}'")
        for macro in MACROS:
            self.db.execute(macro)
        self._expected: dict[str, Expected] = {}
        for folder in sorted(tables.iterdir()) if tables else ():
            if files := sorted(folder.rglob("*.parquet")):
                self.register(folder.name, files)

    def register(self, table: str, files: Iterable[Path]) -> None:
        """Makes the table exactly these files, which is how to follow a snapshot."""
        # Without the option it prunes by the bounds of floats, which leave NaN out.
        scan = f"read_parquet({[str(file) for file in files]}, can_have_nan = true)"
        self.db.execute(f'CREATE OR REPLACE VIEW "{table}" AS FROM {scan}')
        self._expected.clear()

    def rows(self, sql: str) -> list[tuple]:
        with self.db.cursor() as cursor:
            return rows_of(cursor.sql(sql).to_arrow_table())

    def check(self, sql: str, answer: Result | list[tuple]) -> None:
        """Raises WrongAnswer."""
        self.expected(sql).check(answer.rows if isinstance(answer, Result) else answer)

    def check_exactly(self, sql: str, answer: pa.Table, *, in_order: bool = False) -> None:
        """For large answers without rounded values, in any order or in the only one. Raises WrongAnswer."""
        self.compare(answer, self.table(sql), in_order=in_order)

    def table(self, sql: str) -> pa.Table:
        with self.db.cursor() as cursor:
            return cursor.sql(_uncommented(sql)).to_arrow_table()

    def compare(self, answer: pa.Table, expected: pa.Table, *, in_order: bool = False, rows: int | None = None) -> None:
        """With `rows`, the answer may be any so many of the expected rows. Raises WrongAnswer."""
        if rows is not None and len(answer) != min(rows, len(expected)):
            raise WrongAnswer(f"{len(answer)} rows where {min(rows, len(expected))} were expected")
        with self.db.cursor() as cursor:
            for name, table in {"answer": answer, "expected": expected}.items():
                cursor.register("given", table.append_column("place", pa.arange(0, len(table))) if in_order else table)
                cursor.execute(f"CREATE TEMP TABLE {name} AS FROM given")
            extra = cursor.sql("(FROM answer EXCEPT ALL FROM expected) LIMIT 3").fetchall()
            missing = cursor.sql("(FROM expected EXCEPT ALL FROM answer) LIMIT 3").fetchall() if rows is None else []
        if extra or missing:
            raise WrongAnswer(f"among its {len(answer)} rows are\n  {extra}\nbut not\n  {missing}")

    def expected(self, sql: str) -> Expected:
        if sql not in self._expected:
            self._expected[sql] = self._compute(_uncommented(sql))
        return self._expected[sql]

    def _compute(self, sql: str) -> Expected:
        """Runs the query with its sort keys as columns, and far enough past its LIMIT to see every tie."""
        with self.db.cursor() as cursor:
            names = [name.lower() for name in cursor.sql(sql).columns]
            tree = json.loads(cursor.execute("SELECT json_serialize_sql(?::VARCHAR)", [sql]).fetchone()[0])
            select = tree["statements"][0]["node"]
            keys = _expose_sort_keys(select, names)
            start, stop = _remove_limit(select)
            unlimited = cursor.execute("SELECT json_deserialize_sql(?)", [json.dumps(tree)]).fetchone()[0]
        if stop is None or not keys:
            return Expected(runs_of(self.rows(unlimited), keys, len(names), start, stop))
        fetch = stop + 100
        while True:
            rows = self.rows(f"{unlimited} LIMIT {fetch}")
            runs = runs_of(rows, keys, len(names), start, stop)
            if len(rows) < fetch or runs_of(rows[:-1], keys, len(names), start, stop) == runs:
                return Expected(runs)
            fetch *= 16


def _uncommented(sql: str) -> str:
    return re.sub(r"/\*duckdb (.*?)\*/", r"\1", sql)


def _modifier(select: dict, kind: str) -> dict | None:
    return next((modifier for modifier in select["modifiers"] if modifier["type"] == kind), None)


def _integer(expression: dict | None) -> int | None:
    return int(expression["literal"]["text"]) if expression else None


def _remove_limit(select: dict) -> tuple[int, int | None]:
    """The slice of the rows that the query keeps."""
    if (modifier := _modifier(select, "LIMIT_MODIFIER")) is None:
        return 0, None
    select["modifiers"].remove(modifier)
    start, limit = _integer(modifier["offset"]) or 0, _integer(modifier["limit"])
    return start, None if limit is None else start + limit


def _expose_sort_keys(select: dict, names: list[str]) -> list[int]:
    """The column of each sort key. Keys that the query does not return are added after its own columns."""
    keys, added = [], 0
    for order in (_modifier(select, "ORDER_MODIFIER") or {"orders": []})["orders"]:
        key = order["expression"]
        path = [part.lower() for part in key.get("column_names", [])]
        is_plain = select["type"] == "SELECT_NODE"
        if key["class"] == "CONSTANT":
            keys.append(_integer(key) - 1)
        elif path and path[-1] in names and (len(path) == 1 or not is_plain):
            keys.append(names.index(path[-1]))
        elif is_plain:
            select["select_list"].append(copy.deepcopy(key))
            keys.append(len(names) + added)
            added += 1
        else:
            raise ValueError("order a set operation by its columns, so that the oracle can tell ties")
    return keys
