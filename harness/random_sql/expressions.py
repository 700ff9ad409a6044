"""Random expressions of a given type. None can fail or lose digits, so none depends on the order of evaluation."""

import datetime
import random
import re
from collections.abc import Sequence
from dataclasses import dataclass

from .tables import FIRST_DAY, HOT_KEY, WORDS

TYPES = ["int", "int", "int", "decimal", "float", "text", "text", "date", "bool"]
SQL_TYPES = {
    "int": "BIGINT",
    "decimal": "DECIMAL(12,2)",
    "float": "DOUBLE",
    "text": "VARCHAR",
    "date": "DATE",
    "bool": "BOOLEAN",
}
COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]

# `{int}` is any expression of that type, `{#int}` a literal, and `T` the type that is wanted.
FOR_ANY_TYPE = [
    "CASE WHEN {bool} THEN {T} ELSE {T} END",
    "CASE WHEN {bool} THEN {T} WHEN {bool} THEN {T} END",
    "CASE {int} WHEN {#int} THEN {T} ELSE {T} END",
    "coalesce({T}, {T})",
    "nullif({T}, {T})",
]
TEMPLATES = {
    "int": [
        "({int} + {int})",
        "({int} - {int})",
        "({int} * {#int})",
        "({int} % 5)",
        "({int} / 3)",
        "(- {int})",
        "abs({int})",
        "/*duckdb strict_*/greatest({int}, {int})",
        "length({text})",
        "extract(month FROM {date})",
        "CAST({decimal} AS BIGINT)",
    ],
    "decimal": [
        "({decimal} + {decimal})",
        "({decimal} - {int})",
        "({decimal} * {#int})",
        # DuckDB would drop a digit where the sum of one with fewer places meets the others.
        "CAST(round({decimal}, 1) AS DECIMAL(14,2))",
    ],
    "float": [
        "({float} + {float})",
        "({float} - 0.25)",
        "/*duckdb strict_*/least({float}, 1.5)",
        "CAST({int} AS DOUBLE)",
    ],
    "text": ["({text} || {text})", "lower({text})", "substr({text}, 2, 11)", "CAST({int} AS VARCHAR)"],
    "date": ["CAST({date} + INTERVAL '1' MONTH AS DATE)", "CAST(date_trunc('month', {date}) AS DATE)"],
    "bool": [
        "({bool} AND {bool})",
        "({bool} OR {bool})",
        "(({bool} AND {int} = {#int}) OR ({bool} AND {text} = {#text}))",
        "(NOT {bool})",
        "({bool} IS NOT TRUE)",
        "({int} IS NULL)",
        "({text} IS NOT NULL)",
        "({int} BETWEEN {#int} AND {int})",
        "({int} IN ({#int}, {#int}, {#int}, {#int}))",
        "({int} NOT IN ({#int}, {int}))",
        "({text} NOT IN ({#text}, {#text}))",
        "({text} LIKE 'twelve%')",
        "({text} NOT LIKE '_')",
        "(CAST({date} AS TIMESTAMP) - CAST({date} AS TIMESTAMP) > INTERVAL '3' DAY)",
        "(CAST({date} AS TIMESTAMP) + INTERVAL '36' HOUR > {date})",
        "({decimal} < {float})",
        "({int} >= {decimal})",
    ],
}


@dataclass(frozen=True)
class Column:
    sql: str
    type: str


@dataclass(frozen=True)
class Expressions:
    rng: random.Random
    columns: Sequence[Column]

    def of(self, type: str, depth: int = 1) -> str:
        if depth == 0 or self.rng.random() < 0.45:
            return self.column(type) if self.rng.random() < 0.9 else self.literal(type)
        if type == "bool" and self.rng.random() < 0.5:
            return self.comparison(depth)
        template = self.rng.choice(TEMPLATES[type] * 2 + FOR_ANY_TYPE).replace("{T}", f"{{{type}}}")
        return re.sub(r"{(#?)(\w+)}", lambda m: self.literal(m[2]) if m[1] else self.of(m[2], depth - 1), template)

    def comparison(self, depth: int = 1) -> str:
        type = self.rng.choice(self.columns).type
        other = self.literal(type) if self.rng.random() < 0.6 else self.of(type, depth - 1)
        return f"({self.of(type, depth - 1)} {self.rng.choice(COMPARISONS)} {other})"

    def column(self, type: str) -> str:
        """A literal, if no column has the type."""
        candidates = [column.sql for column in self.columns if column.type == type]
        return self.rng.choice(candidates) if candidates else self.literal(type)

    def literal(self, type: str) -> str:
        rng = self.rng
        if rng.random() < 0.04:
            return f"CAST(NULL AS {SQL_TYPES[type]})"
        return {
            "int": lambda: f"CAST({rng.choice([HOT_KEY, 0, 1, rng.randint(-5, 30)])} AS BIGINT)",
            "decimal": lambda: f"({rng.randint(-300, 300) / 100:.2f})",
            "float": lambda: f"({rng.randint(-20, 20) / 4}e0)",
            "text": lambda: f"'{rng.choice(WORDS)}'",
            "date": lambda: f"DATE '{FIRST_DAY + datetime.timedelta(days=rng.randint(0, 90))}'",
            "bool": lambda: rng.choice(["TRUE", "FALSE"]),
        }[type]()

    def aggregate(self, type: str) -> str:
        rng = self.rng
        distinct = "DISTINCT " if rng.random() < 0.25 else ""
        choices = [f"{rng.choice(['min', 'max'])}({self.of(type)})"]
        if type in ("int", "decimal", "float"):
            choices += [f"sum({distinct}{self.of(type)})"] * 2
        if type == "int":
            choices += ["count(*)", f"count({distinct}{self.of(rng.choice(TYPES))})"]
        if type == "bool":
            choices = [f"{rng.choice(['bool_and', 'bool_or'])}({self.of(type)})"]
        return rng.choice(choices) + (f" FILTER (WHERE {self.comparison()})" if rng.random() < 0.15 else "")

    def sort_key(self, sql: str) -> str:
        return sql + self.rng.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"])

    def window(self, type: str) -> str:
        """Ordered so that peers get equal values, which leaves no choice to the engine."""
        rng = self.rng
        keys = [column.sql for column in rng.sample(self.columns, min(len(self.columns), rng.randint(0, 2)))]
        over = f"PARTITION BY {', '.join(keys)} " if keys else ""
        order = f"ORDER BY {self.sort_key(rng.choice(self.columns).sql)}"
        if type == "int" and rng.random() < 0.4:
            return f"CAST({rng.choice(['rank', 'dense_rank'])}() OVER ({over}{order}) AS BIGINT)"
        frames = ["", order, f"{order} RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
        if numbers := [column.sql for column in self.columns if column.type == "int"]:
            frames.append(f"ORDER BY CAST({rng.choice(numbers)} AS BIGINT) RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING")
        function = rng.choice(["min", "max"] + ["sum"] * 2 * (type in ("int", "decimal", "float")))
        return f"{function}({self.column(type)}) OVER ({over}{rng.choice(frames)})"
