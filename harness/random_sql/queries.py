"""Random queries: joins of every kind, subqueries, groups, windows and set operations, inside each other."""

import itertools
import random
from dataclasses import dataclass

from .expressions import COMPARISONS, TYPES, Column, Expressions
from .tables import COLUMNS, ROWS

JOINS = ["JOIN"] * 5 + ["LEFT JOIN"] * 3 + ["RIGHT JOIN", "FULL JOIN"]
SET_OPERATIONS = ["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
TABLES = ["big"] * 10 + ["medium"] * 14 + ["small"] * 8 + ["nulls", "single", "vacant"]
MAX_ROWS = 30_000


@dataclass(frozen=True)
class Relation:
    sql: str
    columns: list[Column]
    rows: int
    """A rough upper bound, which keeps joins from exploding."""


def random_query(seed: int) -> str:
    return _Generator(random.Random(seed)).statement()


class _Generator:
    def __init__(self, rng: random.Random):
        self.rng = rng
        self.numbers = itertools.count()
        self.ctes: dict[str, Relation] = {}

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def types(self) -> list[str]:
        return ["int", *self.rng.choices(TYPES, k=self.rng.randint(0, 3))]

    def statement(self) -> str:
        if self.chance(0.25):
            self.ctes["shared"] = self.query(self.types(), 1)
        query = self.query(self.types(), self.rng.choice([1, 1, 2, 2, 3]))
        sql = "".join(f"WITH {name} AS ({cte.sql}) " for name, cte in self.ctes.items())
        if self.chance(0.15):
            # Quotients are rounded, so they come last, where nothing groups or sorts by them.
            last = query.columns[-1].sql
            return f"{sql}SELECT {last}, avg(c0), avg(DISTINCT c0), sum(c0) / 7.0 FROM ({query.sql}) q GROUP BY {last}"
        sql += f"SELECT * FROM ({query.sql}) q"
        if self.chance(0.5):
            sql += self.order_by(self.rng.sample(query.columns, self.rng.randint(1, len(query.columns))))
        return sql + (self.limit() if self.chance(0.25) else "")

    def order_by(self, columns: list[Column]) -> str:
        return " ORDER BY " + ", ".join(Expressions(self.rng, columns).sort_key(column.sql) for column in columns)

    def limit(self) -> str:
        offset = f" OFFSET {self.rng.randint(1, 12)}" if self.chance(0.3) else ""
        return f"{offset} LIMIT {self.rng.choice([0, 1, 1, 3, 3, 10, 10, 40, 40, 200])}"

    def query(self, types: list[str], depth: int) -> Relation:
        columns = [Column(f"c{number}", type) for number, type in enumerate(types)]
        if depth > 1 and self.chance(0.25):
            left, right = self.query(types, depth - 1), self.query(types, depth - 1)
            sql, rows = f"({left.sql}) {self.rng.choice(SET_OPERATIONS)} ({right.sql})", left.rows + right.rows
        else:
            sql, rows = self.select(types, depth)
        if self.chance(0.1):
            # Sorted by every column, the rows that tie are equal, so it does not matter which are cut off.
            sql = f"SELECT * FROM ({sql}) cut{self.order_by(columns)}{self.limit()}"
        return Relation(sql, columns, rows)

    def select(self, types: list[str], depth: int) -> tuple[str, int]:
        source = self.joined(depth)
        exprs = Expressions(self.rng, source.columns)
        conditions = [self.condition(exprs, depth) for _ in range(self.rng.choice([0, 0, 0, 1, 1, 1, 2]))]
        if " IS NOT DISTINCT FROM " in source.sql and self.chance(0.5):
            # It may become one more key of a join on equal NULLs.
            conditions.append(self.correlation(source.columns, source.columns, "="))
        rest = f" FROM {source.sql}" + (f" WHERE {' AND '.join(conditions)}" if conditions else "")
        if self.chance(0.35):
            items, grouping = self.grouped(exprs, types)
            rest += grouping
        else:
            items = [self.item(exprs, type, source.rows) for type in types]
        listed = ", ".join(f"{item} AS c{number}" for number, item in enumerate(items))
        return f"SELECT {'DISTINCT ' if self.chance(0.12) else ''}{listed}{rest}", source.rows

    def item(self, exprs: Expressions, type: str, rows: int) -> str:
        if self.chance(0.12) and rows < 5_000:
            return exprs.window(type)
        if self.chance(0.06):
            return self.scalar_subquery(exprs, type)
        return self.subquery_test(exprs, 0) if type == "bool" and self.chance(0.3) else exprs.of(type, 2)

    def grouped(self, exprs: Expressions, types: list[str]) -> tuple[list[str], str]:
        keys = self.rng.sample(exprs.columns, min(len(exprs.columns), self.rng.choice([0, 1, 1, 2, 2, 3])))
        by_key = Expressions(self.rng, keys)
        is_key = [any(key.type == type for key in keys) and self.chance(0.6) for type in types]
        items = [by_key.column(type) if key else exprs.aggregate(type) for type, key in zip(types, is_key, strict=True)]
        if self.chance(0.15) and len(items) > 1:
            # A filter on a label becomes a condition without columns.
            items[-1] = exprs.literal(types[-1])
        having = f" HAVING {exprs.aggregate('int')} > {exprs.literal('int')}" if self.chance(0.2) else ""
        if not keys:
            return items, having
        names = ", ".join(key.sql for key in keys)
        forms = [names] * 6 + [f"ROLLUP ({names})", f"CUBE ({names})", f"GROUPING SETS (({names}), ({keys[-1].sql}))"]
        return items, f" GROUP BY {self.rng.choice(forms)}{having}"

    def source(self, depth: int) -> Relation:
        alias = f"t{next(self.numbers)}"
        if self.ctes and self.chance(0.4):
            cte = self.ctes["shared"]
            inner = Relation("shared", cte.columns, cte.rows)
        elif depth > 1 and self.chance(0.45):
            query = self.query(self.types(), depth - 1)
            inner = Relation(f"({query.sql})", query.columns, query.rows)
        elif self.chance(0.08):
            # A unique key, on which the optimizer may build too much.
            table, key = self.rng.choice(TABLES), self.rng.choice(["id", "k", "i"])
            inner = Relation(f"(SELECT {key} AS c0 FROM {table} GROUP BY {key})", [Column("c0", "int")], ROWS[table])
        elif self.chance(0.06):
            inner = self.joined_by_name()
        else:
            table = self.rng.choice(TABLES)
            inner = Relation(table, [Column(*column) for column in COLUMNS.items()], ROWS[table])
        columns = [Column(f"{alias}.{column.sql}", column.type) for column in inner.columns]
        return Relation(f"{inner.sql} {alias}", columns, max(inner.rows, 1))

    def joined_by_name(self) -> Relation:
        """Two tables that share their keys, and have all the usual columns between them."""
        keys = ["id", *self.rng.sample(["k", "b"], self.rng.choice([0, 0, 1]))]
        others = [name for name in COLUMNS if name not in keys]
        tables, aliases = self.rng.choices(TABLES, k=2), self.rng.sample(["x", "y"], 2)
        left, right = (
            f"(SELECT {', '.join(keys + others[side::2])} FROM {tables[side]}) {aliases[side]}" for side in (0, 1)
        )
        join = f"{self.rng.choice(JOINS[4:])} {right}"
        join = f"NATURAL {join}" if self.chance(0.3) else f"{join} USING ({', '.join(keys)})"
        sql = f"(SELECT {self.rng.choice(['*', ', '.join(COLUMNS)])} FROM {left} {join})"
        return Relation(sql, [Column(*column) for column in COLUMNS.items()], sum(ROWS[table] for table in tables))

    def joined(self, depth: int) -> Relation:
        left = self.source(depth)
        for _ in range(self.rng.choice([0, 0, 1, 1, 1, 2, 2, 3, 5])):
            right = self.source(depth)
            columns = left.columns + right.columns
            if left.rows * right.rows < 3_000 and self.chance(0.3):
                on, rows = (
                    self.correlation(left.columns, right.columns, self.rng.choice(COMPARISONS)),
                    left.rows * right.rows,
                )
            elif left.rows * right.rows < MAX_ROWS:
                on = self.correlation(left.columns, right.columns, self.rng.choice(["=", "=", "IS NOT DISTINCT FROM"]))
                rows = left.rows * right.rows // 3 + left.rows
            elif (unique := right.columns[0].sql).endswith(".id"):
                on, rows = f"{Expressions(self.rng, left.columns).of('int')} = {unique}", left.rows + right.rows
            else:
                continue
            if self.chance(0.2):
                on += f" AND {self.correlation(left.columns, right.columns, self.rng.choice(COMPARISONS))}"
            if self.chance(0.2):
                on += f" AND {Expressions(self.rng, columns).of('bool')}"
            left = Relation(f"{left.sql} {self.rng.choice(JOINS)} {right.sql} ON {on}", columns, rows)
        return left

    def correlation(self, outer: list[Column], inner: list[Column], operator: str) -> str:
        shared = {column.type for column in outer} - {"bool"}
        column = self.rng.choice([column for column in inner if column.type in shared])
        return f"({Expressions(self.rng, outer).column(column.type)} {operator} {column.sql})"

    def condition(self, exprs: Expressions, depth: int) -> str:
        if self.chance(0.55):
            return exprs.of("bool", 2)
        test = self.subquery_test(exprs, depth - 1)
        return f"({test} OR {exprs.comparison()})" if self.chance(0.2) else test

    def subquery(self, outer: Expressions, depth: int, operators: list[str]) -> tuple[Expressions, str]:
        """The expressions of a subquery, and all of it but the SELECT list."""
        source = self.source(depth + 1)
        inner = Expressions(self.rng, source.columns)
        conditions = [inner.comparison()] if self.chance(0.5) else []
        for _ in range(self.rng.choice([0, 1, 1, 2])):
            conditions.append(self.correlation(list(outer.columns), source.columns, self.rng.choice(operators)))
        return inner, f" FROM {source.sql}" + (f" WHERE {' AND '.join(conditions)}" if conditions else "")

    def scalar_subquery(self, outer: Expressions, type: str) -> str:
        inner, rest = self.subquery(outer, 0, ["="])
        return f"(SELECT {inner.aggregate(type)}{rest})"

    def subquery_test(self, outer: Expressions, depth: int) -> str:
        type = self.rng.choice(outer.columns).type
        value, negation, kind = outer.of(type), self.rng.choice(["", "NOT "]), self.rng.random()
        if kind < 0.2:
            return f"({value} {self.rng.choice(COMPARISONS)} {self.scalar_subquery(outer, type)})"
        is_total = self.chance(0.15)
        inner, rest = self.subquery(outer, depth, ["="] if is_total else ["=", "=", "=", "<>", "<"])
        if kind < 0.5:
            return f"({negation}EXISTS (SELECT 1{rest}))"
        test = f"{negation}IN" if kind < 0.9 else self.rng.choice(["> ALL", "< ANY", "<> ALL"])
        return f"({value} {test} (SELECT {inner.aggregate(type) if is_total else inner.of(type)}{rest}))"
