"""Random queries over the large tables. Their shapes are plain, and their keys are of every type and width."""

import math
import random
from dataclasses import dataclass

import pyarrow as pa

from ..answers import nans
from .expressions import COMPARISONS
from .large_tables import ROWS, Domain

JOINS = ["JOIN"] * 5 + ["LEFT JOIN"] * 2 + ["RIGHT JOIN", "FULL JOIN"]
MAX_JOINED_ROWS = 1_000_000


@dataclass(frozen=True)
class Column:
    sql: str
    domain: Domain

    @property
    def spelling(self) -> nans.Spelling:
        return nans.Spelling(pa.types.is_floating(self.domain.type))


def large_query(seed: int, domains: list[Domain]) -> str:
    """Unless it has a LIMIT, every value of its answer is exact."""
    return LargeQueries(random.Random(seed), domains).statement()


class LargeQueries:
    def __init__(self, rng: random.Random, domains: list[Domain]):
        self.rng, self.domains = rng, domains

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def columns(self, table: str) -> list[Column]:
        return [Column(f"{table}.{domain.name}", domain) for domain in self.domains]

    def some(self, columns: list[Column], counts: list[int]) -> list[Column]:
        chosen = self.rng.sample(columns, self.rng.choice(counts))
        if chosen and self.chance(0.25) and not any(column.domain.rises for column in chosen):
            chosen[0] = self.rng.choice([column for column in columns if column.domain.rises])
        return chosen

    def sort_keys(self, keys: list[str]) -> str:
        directions = ["", " DESC", " NULLS FIRST", " DESC NULLS FIRST"]
        return ", ".join(nans.sort_key(key, self.rng.choice(directions)) for key in keys)

    def statement(self) -> str:
        source, columns = self.joined()
        conditions = [self.condition(columns) for _ in range(self.rng.choice([0, 0, 1, 1, 2]))]
        source += f" WHERE {' AND '.join(conditions)}" if conditions else ""
        is_cut, kind = self.chance(0.25), self.rng.random()
        if kind < 0.55:
            items, rest = self.grouped(columns, may_round=is_cut)
        elif kind < 0.8:
            items, rest = self.windowed(columns)
        else:
            items, rest = [column.sql for column in self.some(columns, [1, 2, 5])], ""
        listed = ", ".join(f"{item} AS r{number}" for number, item in enumerate(items))
        sql = f"SELECT {'DISTINCT ' if not rest and self.chance(0.2) else ''}{listed} FROM {source}{rest}"
        exact = [f"r{number}" for number, item in enumerate(items) if not item.startswith("avg")]
        order = f" ORDER BY {self.sort_keys(exact)}" if exact else ""
        if is_cut:
            return f"{sql}{order} LIMIT {self.rng.choice([1, 20, 500])}"
        return sql + order if self.chance(0.25) else sql

    def grouped(self, columns: list[Column], may_round: bool) -> tuple[list[str], str]:
        facts = self.columns("facts")
        # Facts totalled by what describes them, which the optimizer may do before the join.
        is_star = len(columns) > len(facts) and self.chance(0.5)
        keys = self.some(columns[len(facts) :] if is_star else columns, [0, 1, 1, 2, 2, 3, 4, 6, 9])
        totalled = self.some(facts if is_star else columns, [0, 1, 2, 3] if keys else [1, 2, 3])
        totals = [self.aggregate(column, may_round) for column in totalled]
        if not keys:
            return totals, ""
        names = ", ".join(key.sql for key in keys)
        forms = [names] * 6 + [f"ROLLUP ({names})", f"CUBE ({names})"] * (len(keys) <= 3)
        return [key.sql for key in keys] + totals, f" GROUP BY {self.rng.choice(forms)}"

    def aggregate(self, column: Column, may_round: bool) -> str:
        type, value = column.domain.type, column.sql
        choices = ["count(*)", f"count({value})", f"count(DISTINCT {value})", f"min({value})"]
        choices.append(column.spelling.maximum(value))
        if pa.types.is_integer(type) or pa.types.is_decimal(type) or type == pa.float64():
            term = f"CAST({value} AS DECIMAL(20,0))" if type in (pa.int64(), pa.uint64()) else value
            choices += [f"sum({term})"] * 4 + [f"avg({value})"] * 3 * may_round
        only = f" FILTER (WHERE {self.predicate(column)})" if self.chance(0.1) else ""
        return self.rng.choice(choices) + only

    def windowed(self, columns: list[Column]) -> tuple[list[str], str]:
        """Rows that tie in the window's order are equal in all that is shown of them."""
        groups, order = self.some(columns, [0, 1, 1, 1, 2]), self.some(columns, [1, 1, 2, 3])
        partition = f"PARTITION BY {', '.join(column.sql for column in groups)} " if groups else ""
        over = f"OVER ({partition}ORDER BY {self.sort_keys([column.sql for column in order])}"
        shown, value = [column.sql for column in groups + order], self.rng.choice(order)
        if self.chance(0.3):
            rank = f"{self.rng.choice(['rank', 'row_number'])}() {over})"
            return shown, f" QUALIFY {rank} {self.rng.choice(['= 1', '<= 3', '< 100'])}"
        total = self.aggregate(value, may_round=False).replace("(DISTINCT ", "(")
        functions = [f"CAST({rank}() {over}) AS BIGINT)" for rank in ("rank", "dense_rank", "row_number")]
        functions += [f"lag({value.sql}) {over})", f"lead({value.sql}, 2) {over})"]
        functions += [f"{total} {over})", f"{total} {over} ROWS UNBOUNDED PRECEDING)", f"{total} OVER ({partition})"]
        return [*shown, self.rng.choice(functions)], ""

    def joined(self) -> tuple[str, list[Column]]:
        sql, columns, rows = "facts", self.columns("facts"), ROWS["facts"]
        for table in self.rng.sample(["things", "kinds"], self.rng.choice([0, 1, 1, 1, 2])):
            keys = self.some(columns, [1])
            pairs = rows * ROWS[table] // len(keys[0].domain.values)
            while pairs > MAX_JOINED_ROWS:
                keys.append(self.rng.choice([c for c in columns if all(c.domain is not key.domain for key in keys)]))
                pairs //= len(keys[-1].domain.values)
            on = " AND ".join(key.spelling.compare(key.sql, "=", f"{table}.{key.domain.name}") for key in keys)
            if self.chance(0.2):
                other = self.rng.choice(columns)
                operator = self.rng.choice(COMPARISONS)
                on += " AND " + other.spelling.compare(other.sql, operator, f"{table}.{other.domain.name}")
            right = f"(SELECT * FROM {table} WHERE {self.filter_of(table)}) {table}" if self.chance(0.5) else table
            sql += f" {self.rng.choice(JOINS)} {right} ON {on}"
            columns, rows = columns + self.columns(table), max(pairs, rows)
        return sql, columns

    def filter_of(self, table: str) -> str:
        return self.predicate(self.rng.choice(self.columns(table)))

    def condition(self, columns: list[Column]) -> str:
        column, other = self.some(columns, [2])
        if self.chance(0.65):
            either = f"({self.predicate(column)} OR {self.predicate(other)})"
            return either if self.chance(0.25) else self.predicate(column)
        rest = f"FROM {self.rng.choice(['things', 'kinds'])} other WHERE {self.filter_of('other')}"
        negation, partner = self.rng.choice(["", "", "NOT "]), f"other.{column.domain.name}"
        if self.chance(0.5):
            return f"{column.spelling.high(column.sql)} {negation}IN (SELECT {column.spelling.low(partner)} {rest})"
        return f"{negation}EXISTS (SELECT 1 {rest} AND {column.spelling.compare(partner, '=', column.sql)})"

    def predicate(self, column: Column) -> str:
        low, high, third = (self.literal(column.domain, place) for place in sorted(self.places(column.domain)))
        value, spelling = column.sql, column.spelling
        choices = [spelling.compare(value, comparison, high) for comparison in COMPARISONS]
        choices += [spelling.between(value, low, third), spelling.between(value, low, high, "NOT ")]
        choices += [f"{value} IS NULL", f"{value} IS NOT NULL"]
        choices += [spelling.among(value, [low, high, third, low], no) for no in ("", "NOT ")]
        choices += [f"{value} LIKE '%1'", f"{value} NOT LIKE '%2%'"] * (column.domain.type == pa.string())
        return f"({self.rng.choice(choices)})"

    def places(self, domain: Domain) -> list[int]:
        last = len(domain.values) - 1
        return [self.rng.choice([0, last, self.rng.randint(0, last), self.rng.randint(0, last)]) for _ in range(3)]

    def literal(self, domain: Domain, place: int) -> str:
        type, value = domain.type, domain.values[place].as_py()
        if pa.types.is_floating(type):
            return nans.literal(value) if not math.isfinite(value) or value == 0 else f"({value}e0)"
        if pa.types.is_temporal(type):
            return f"{'DATE' if type == pa.date32() else 'TIMESTAMP'} '{value}'"
        if type == pa.binary():
            return f"CAST('{value.decode()}' AS BYTEA)"
        return f"'{value}'" if type == pa.string() else f"({value:f})" if pa.types.is_decimal(type) else f"({value})"
