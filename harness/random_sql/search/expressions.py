"""The parts that a BI tool puts a query together from: calculated fields, dimensions, measures and filters."""

import random
from typing import TypeVar

import pyarrow as pa

from ..large_queries import Column, LargeQueries
from ..large_tables import Domain
from .tables import Schema

T = TypeVar("T")
NUMBERS = Domain("number", pa.array([-20_000, -1, 0, 1, 7, 100, 5_000, 40_000, 90_000]))
TEXTS = Domain("text", pa.array(["", "a", "amber", "coral1", "none", "z"]))
# Columns by what a tool would use them for. The others have too many values to be grouped by in a chart.
AMOUNTS = {"quantity", "cost", "revenue", "freight", "credit", "amount", "list_price"}
CATEGORIES = {"region", "status", "store", "is_gift", "priority", "segment", "reason", "brand", "category", "quantity"}


def named(columns: list[Column], *names: str) -> list[Column]:
    return [column for column in columns if column.domain.name in names]


class Expressions(LargeQueries):
    """Every value is exact, so that answers can be compared without a tolerance."""

    def __init__(self, rng: random.Random, schema: Schema):
        super().__init__(rng, [])
        self.schema = schema
        # The numbers in the calculated fields so far. Users build new fields from old ones, and sort by both.
        self.parts: list[Column] = []
        # Whether DuckDB has all of the functions that have been used.
        self.is_portable = True

    def columns_of(self, table: str, alias: str) -> list[Column]:
        return [Column(f"{alias}.{domain.name}", domain) for domain in self.schema[table]]

    def pick(self, *choices: T) -> T:
        return self.rng.choice(choices)

    def constant(self, column: Column) -> str:
        return self.literal(column.domain, self.rng.randrange(len(column.domain.values)))

    def number(self, columns: list[Column], depth: int = 2) -> Column:
        """A calculated field of type bigint."""
        if self.parts and self.chance(0.25):
            return self.pick(*self.parts)
        if depth == 0:
            number = self.pick(*named(columns, *AMOUNTS))
        else:
            a, *others = (self.number(columns, self.rng.randrange(depth)).sql for _ in range(2))
            b = self.pick(*[it for it in others if it != a] or [it.sql for it in named(columns, *AMOUNTS)])
            forms = [f"({a} - {b})"] * 3 + [f"({a} + {b})", f"({a} * 3 - {b})", f"({a} * 100 / (abs({b}) + 1))"]
            forms += [f"({a} - {b} % 100)", f"coalesce({a}, {b})", f"/*duckdb strict_*/greatest({a}, {b})"]
            forms += [f"CASE WHEN {self.predicate(self.pick(*columns))} THEN {a} ELSE {b} END", f"nullif({a}, {b})"]
            if len(dates := named(columns, "day", "shipped", "promised")) > 1:
                forms.append("date_diff('day', {}, {})".format(*(date.sql for date in self.rng.sample(dates, 2))))
            number = Column(self.pick(*forms), NUMBERS)
        self.parts.append(number)
        return number

    def dimension(self, columns: list[Column]) -> Column:
        """One with few values."""
        category, dates = self.pick(*named(columns, *CATEGORIES)), named(columns, "day", "shipped", "promised")
        match self.rng.randrange(12):
            case 0 | 1 if dates:
                date = self.pick(*dates)
                unit = self.pick("day", "week", "month", "quarter")
                return Column(f"CAST(date_trunc('{unit}', {date.sql}) AS date)", date.domain)
            case 2 if dates:
                return Column(f"{self.pick('year', 'month', 'day')}({self.pick(*dates).sql})", NUMBERS)
            case 3:
                return Column(f"({self.number(columns, 1).sql} % {self.pick(3, 10, 40)})", NUMBERS)
            case 4:
                tests = [self.predicate(self.pick(*columns)) for _ in range(2)]
                return Column("CASE WHEN {} THEN 'a' WHEN {} THEN 'z' END".format(*tests), TEXTS)
            case 5 if category.domain.type == pa.string():
                forms = ["coalesce({}, 'none')", "upper({})", "substr({}, 1, 2)", "({} || '!')", "nullif({}, '')"]
                return Column(self.pick(*forms).format(category.sql), TEXTS)
            case 6 if times := named(columns, "sold_at"):
                self.is_portable = False
                zoned = f"with_timezone({times[0].sql}, 'UTC') AT TIME ZONE '{self.pick('Asia/Tokyo', 'Europe/Paris')}'"
                forms = [f"date_format({times[0].sql}, '%Y-%m')", f"CAST(CAST({zoned} AS date) AS varchar)"]
                return Column(self.pick(*forms), TEXTS)
        return category

    def measure(self, columns: list[Column]) -> Column:
        match self.rng.randrange(8):
            case 0:
                return Column("count(*)", NUMBERS)
            case 1 | 2 | 3:
                return Column(f"sum({self.number(columns, self.pick(0, 0, 1)).sql})", NUMBERS)
            case 4:
                test, value = self.predicate(self.pick(*columns)), self.number(columns, 0).sql
                return Column(f"sum(CASE WHEN {test} THEN {value} ELSE 0 END)", NUMBERS)
            case 5:
                return Column(f"(sum({self.number(columns, 0).sql}) * 100 / nullif(count(*), 0))", NUMBERS)
        return Column(self.aggregate(self.pick(*columns), may_round=False), TEXTS)

    def filter(self, columns: list[Column]) -> str:
        match self.rng.randrange(9):
            case 0 | 1 if days := named(columns, "day", "sold_at", "promised"):
                day = self.pick(*days)
                first, last = sorted(self.constant(day) for _ in range(2))
                return self.pick(f"{day.sql} >= {first} AND {day.sql} < {last}", f"{day.sql} >= {last}")
            case 2 | 3 if categories := named(columns, *CATEGORIES):
                category = self.pick(*categories)
                return f"{category.sql} IN ({', '.join(self.constant(category) for _ in range(self.pick(1, 2, 5)))})"
            case 4 if named(columns, *AMOUNTS):
                return self.predicate(self.number(columns, 1))
            case 5:
                return f"({self.predicate(self.pick(*columns))} OR {self.predicate(self.pick(*columns))})"
        column = self.pick(*columns)
        return column.spelling.compare(column.sql, self.pick("<", "<=", ">", ">=", "<>"), self.constant(column))

    def where(self, columns: list[Column], counts: tuple[int, ...] = (0, 1, 1, 2, 3), *more: str) -> str:
        filters = [*more, *(self.filter(columns) for _ in range(self.pick(*counts)))]
        return f" WHERE {' AND '.join(filters)}" if filters else ""

    def filtered(self, table: str, counts: tuple[int, ...]) -> str:
        """A table with its filters, for a subquery. That shares no calculated fields with the query around it."""
        outer, self.parts = self.parts, []
        where, self.parts = self.where(self.columns_of(table, table), counts), outer
        return table + where
