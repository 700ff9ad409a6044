"""Subqueries in any place, correlated in any way and at any depth.

SQLite is their oracle, because it shares no method with Holdfast: it runs a subquery again for each row. It is
sometimes wrong about an outer column beneath an outer join, so DuckDB gives a second opinion.
"""

import itertools
import random
import sqlite3
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from .tables import ROWS

COLUMNS = ["id", "k", "i"]
TABLES = ["small"] * 8 + ["nulls"] * 3 + ["single", "vacant"]
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", "IS NOT DISTINCT FROM"]
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
# Longer queries overflow the stack of SQLite's parser.
MAX_LENGTH = 2500


def correlated_query(seed: int, *, for_sqlite: bool = False) -> str:
    def draw(attempt: int, for_sqlite: bool) -> str:
        generator = _Generator(random.Random(f"{seed} {attempt}"), for_sqlite)
        return generator.select([], 3, depth=generator.rng.choice([1, 1, 2, 2, 3]))

    return draw(next(n for n in itertools.count() if len(draw(n, True)) <= MAX_LENGTH), for_sqlite)


def sqlite_answer(tables: Path, seed: int) -> list[tuple]:
    db = sqlite3.connect(":memory:")
    for name in set(TABLES) & set(ROWS):
        db.execute(f"CREATE TABLE {name} ({', '.join(COLUMNS)})")
        db.executemany(
            f"INSERT INTO {name} VALUES (:id, :k, :i)", pq.read_table(tables / name, columns=COLUMNS).to_pylist()
        )
    return db.execute(correlated_query(seed, for_sqlite=True)).fetchall()


def duckdb_answer(tables: Path, seed: int) -> list[tuple]:
    db = duckdb.connect()
    for name in set(TABLES):
        db.execute(f"CREATE VIEW {name} AS FROM '{tables / name}/*.parquet'")
    return db.execute(correlated_query(seed)).fetchall()


class _Generator:
    """Every value is an integer. `outer` lists the columns of the queries around, and `own` those of this one."""

    def __init__(self, rng: random.Random, for_sqlite: bool):
        self.rng, self.for_sqlite, self.numbers = rng, for_sqlite, itertools.count()

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def query(self, outer: list[str], width: int, depth: int) -> str:
        sql, kind = self.select(outer, width, depth), self.rng.random()
        if kind < 0.12:
            operator = self.rng.choice(["UNION ALL", "UNION", "INTERSECT", "EXCEPT"])
            return f"{sql} {operator} {self.select(outer, width, 0)}"
        if kind < 0.24:
            return self.first_rows(sql, width, self.rng.choice([1, 2, 5]))
        if kind < 0.3:
            name = f"w{next(self.numbers)}"
            items = ", ".join(f"x.c{n} + y.c0 AS c{n}" for n in range(width))
            return f"WITH {name} AS ({sql}) SELECT {items} FROM {name} x JOIN {name} y ON x.c0 <= y.c0"
        return sql

    def first_rows(self, sql: str, width: int, rows: int) -> str:
        """Sorted by every column, the rows that tie are equal."""
        order = ", ".join(
            f"c{n} {self.rng.choice(['ASC', 'DESC'])} NULLS {self.rng.choice(['FIRST', 'LAST'])}" for n in range(width)
        )
        return f"SELECT * FROM ({sql}) cut ORDER BY {order} LIMIT {rows} OFFSET {self.rng.choice([0, 0, 1])}"

    def select(self, outer: list[str], width: int, depth: int, *, is_total: bool = False) -> str:
        source, own = self.joined(outer, depth)
        conditions = [self.condition(own, outer, depth) for _ in range(self.rng.choice([0, 1, 1, 1, 2]))]
        rest = f" FROM {source}" + (f" WHERE {' AND '.join(conditions)}" if conditions else "")
        if is_total or self.chance(0.3):
            keys = [] if is_total else self.rng.sample(own, self.rng.choice([0, 1, 1]))
            items = [self.total(own, outer, depth) if n or not keys else keys[0] for n in range(width)]
            rest += f" GROUP BY {keys[0]}" if keys else ""
            rest += f" HAVING {self.total(own, outer, 0)} > {self.value([], outer, 0)}" if self.chance(0.2) else ""
        else:
            items = [
                self.window(own, outer) if self.chance(0.08) else self.value(own, outer, depth) for _ in range(width)
            ]
        listed = ", ".join(f"{item} AS c{n}" for n, item in enumerate(items))
        return f"SELECT {'DISTINCT ' if self.chance(0.1) else ''}{listed}{rest}"

    def source(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        alias = f"t{next(self.numbers)}"
        if outer and self.chance(0.2):
            return f"({self.query(outer, 2, max(depth - 1, 0))}) {alias}", [f"{alias}.c0", f"{alias}.c1"]
        return f"{self.rng.choice(TABLES)} {alias}", [f"{alias}.{column}" for column in COLUMNS]

    def joined(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        left, own = self.source(outer, depth)
        if self.chance(0.75):
            return left, own
        (right, more), join = self.source(outer, 0), self.rng.choice(JOINS)
        on = f"{self.rng.choice(own)} = {self.rng.choice(more)}"
        if self.chance(0.5):
            on += f" AND {self.condition(own + more, outer, 0 if join == 'FULL JOIN' else depth - 1)}"
        return f"{left} {join} {right} ON {on}", own + more

    def total(self, own: list[str], outer: list[str], depth: int) -> str:
        """It names a column of its own, or SQL would make it an aggregate of the outer query."""
        argument = self.rng.choice(own) + (f" + {self.value(own, outer, depth)}" if self.chance(0.25) else "")
        call = self.rng.choice(["count(*)", "count({})", "count(DISTINCT {})", "sum({})", "min({})", "max({})"]).format(
            argument
        )
        if self.chance(0.1):
            call += f" FILTER (WHERE {self.rng.choice(own)} >= 0 AND {self.condition(own, outer, depth)})"
        return self.rng.choice(["{}"] * 4 + ["coalesce({}, -1)", f"{{}} + {self.value([], outer, 0)}"]).format(call)

    def window(self, own: list[str], outer: list[str]) -> str:
        over = self.rng.choice(["", "PARTITION BY {}", "ORDER BY {} NULLS LAST"]).format(self.rng.choice(own))
        return f"sum({self.rng.choice(own)} + {self.value([], outer, 0)}) OVER ({over})"

    def value(self, own: list[str], outer: list[str], depth: int) -> str:
        kind = self.rng.random()
        if depth > 0 and kind < 0.25:
            if self.chance(0.65):
                return f"({self.select(own + outer, 1, depth - 1, is_total=True)})"
            return f"({self.first_rows(self.select(own + outer, 1, depth - 1), 1, 1)})"
        if depth > 0 and kind < 0.45:
            test = self.test(own, outer, depth)
            return f"CASE WHEN {test} THEN 1 WHEN NOT {test} THEN 0 END"
        columns = outer if outer and (not own or self.chance(0.12)) else own
        if not columns or kind > 0.93:
            return f"({self.rng.randint(-2, 8)} + 0)"
        return self.rng.choice(["{}"] * 4 + ["({} % 4)", "({} + 1)", "coalesce({}, 3)"]).format(
            self.rng.choice(columns)
        )

    def condition(self, own: list[str], outer: list[str], depth: int) -> str:
        if depth > 0 and self.chance(0.5):
            test = self.test(own, outer, depth)
        else:
            other = self.value([], outer, 0) if self.chance(0.75) else self.value(own, outer, depth)
            test = (
                f"({self.value(own, outer, 0)} {self.rng.choice(COMPARISONS if outer else COMPARISONS[3:7])} {other})"
            )
        return f"({test} OR {self.condition(own, outer, 0)})" if self.chance(0.15) else test

    def test(self, own: list[str], outer: list[str], depth: int) -> str:
        kind, negation = self.rng.random(), self.rng.choice(["", "NOT "])
        visible = own + outer if self.chance(0.8) else []
        value = self.value(own, outer, 0)
        if kind < 0.12:
            # Where both are NULL, this must not hold.
            inner = self.rng.choice(["k", "i"])
            scalar = f"SELECT max(s.{inner}) FROM {self.rng.choice(TABLES)} s"
            correlation = f"s.{self.rng.choice(COLUMNS)} {self.rng.choice(COMPARISONS)} {self.rng.choice(own + outer)}"
            return f"({value} = ({scalar} WHERE {correlation}))"
        if kind < 0.4:
            return f"({negation}EXISTS ({self.query(visible, 1, depth - 1)}))"
        if kind < 0.7:
            return f"({value} {negation}IN ({self.query(visible, 1, depth - 1)}))"
        if kind < 0.8:
            return f"(({value}, {self.value(own, outer, 0)}) {negation}IN ({self.query(visible, 2, depth - 1)}))"
        operator, is_all = self.rng.choice(["=", "<>", "<", ">="]), self.chance(0.5)
        rows = self.query(visible, 1, depth - 1)
        if not self.for_sqlite:
            return f"({value} {operator} {'ALL' if is_all else 'ANY'} ({rows}))"
        found = f"EXISTS (SELECT 1 FROM ({rows}) q WHERE ({value} {operator} q.c0) IS {{}})"
        decisive = "FALSE" if is_all else "TRUE"
        cases = f"WHEN {found.format(decisive)} THEN {decisive} WHEN {found.format('NULL')} THEN NULL"
        return f"(CASE {cases} ELSE NOT {decisive} END)"
