"""The calls to make: each overload that either engine lists, and the operators and casts, which neither does."""

import contextlib
import dataclasses
import itertools
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass

from ..trino.answers import Endpoint
from .hints import hinted
from .values import DECIMALS, TYPES, NoValues, split, value

ROWS = 12
# Their answers depend on the clock, on chance, or on the engine.
UNREPEATABLE = {"now", "current_date", "current_groups", "version", "shuffle", "uuid", "rand", "random"}
# Their answers are estimates, or the bytes of a sketch. The cases of tests/sql hold them to their errors.
ESTIMATES = {"approx_most_frequent", "approx_percentile", "approx_set", "numeric_histogram"}
ESTIMATES |= {"make_set_digest", "qdigest_agg", "tdigest_agg"}
# Its arguments stand for clauses, and are never columns.
HAVE_SYNTAX = {"listagg"}
# Statements over all of a call's rows, which are the table t(n, c0, c1, ...). `@` is the call.
_AGGREGATIONS = [
    "SELECT @ FROM t",
    "SELECT @ FROM t WHERE n < 0",
    "SELECT n % 4, @ FILTER (WHERE n <> 5) FROM t GROUP BY 1",
    "SELECT n, @ OVER (ORDER BY n ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t",
    "SELECT n, @ OVER (PARTITION BY n % 3 ORDER BY n) FROM t",
]
_WINDOWS = [
    "SELECT n, @ OVER (PARTITION BY n % 2 ORDER BY n) FROM t",
    "SELECT n, @ IGNORE NULLS OVER (ORDER BY n DESC ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM t",
]
# Which values of a type are one key, and in which order they come.
_KEYS = [
    "SELECT min(n), count(*) FROM t GROUP BY c0",
    "SELECT count(DISTINCT c0), count(DISTINCT c1), approx_distinct(c0) FROM t",
    "SELECT n, rank() OVER (ORDER BY c0), rank() OVER (ORDER BY c0 DESC), count(*) OVER (PARTITION BY c1) FROM t",
    "SELECT n FROM t ORDER BY c0 DESC NULLS FIRST, n LIMIT 4",
    "SELECT a.n, b.n FROM t a LEFT JOIN t b ON a.c0 = b.c1",
    "SELECT a.n, b.n FROM t a JOIN t b ON a.c0 IS NOT DISTINCT FROM b.c1",
    "SELECT a.n, b.n FROM t a JOIN t b ON a.c0 < b.c1",
    "SELECT n, c0 IN (SELECT c1 FROM t WHERE n > 5) FROM t",
    "SELECT count(*) FROM (SELECT c0 FROM t INTERSECT SELECT c1 FROM t)",
    "SELECT count(*) FROM (SELECT c0 FROM t EXCEPT ALL SELECT c1 FROM t)",
]
_NUMBERS = ["tinyint", "smallint", "integer", "bigint", "real", "double", "decimal(p,s)"]
_TIMES = ["date", "time(p)", "time(p) with time zone", "timestamp(p)", "timestamp(p) with time zone"]
_INTERVALS = ["interval day to second", "interval year to month"]
_TEXTS = ["varchar", "varchar(x)", "char(x)"]
_COMPARISONS = [f"{{0}} {operator} {{1}}" for operator in ("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM")]
_CHOICES = [
    "{0} BETWEEN {1} AND {2}",
    "{0} IN ({1}, {2})",
    "{0} NOT IN ({1}, {2})",
    "CASE {0} WHEN {1} THEN 1 WHEN {2} THEN 2 END",
    "coalesce({0}, {1}, {2})",
    "nullif({0}, {1})",
    "if({0} IS NULL, {1}, {2})",
]


@dataclass(frozen=True)
class Call:
    name: str
    template: str
    """SQL with `{0}` for the first argument."""
    rows: list[list[str]]
    statements: tuple[str, ...] = ()
    """Of a call that looks at many rows."""

    def of(self, arguments: list[str]) -> str:
        return self.template.format(*arguments)


def calls(holdfast: Endpoint, trino: Endpoint, seed: int, names: str = ".*") -> list[Call]:
    """A call does not depend on which others there are, so a seed keeps its meaning when functions are added."""
    made = []
    listed = [side.rows("SHOW FUNCTIONS") for side in (holdfast, trino)]
    for overloads, statements in [
        (itertools.chain(_functions(listed, "scalar"), _operators()), ()),
        (_functions(listed, "aggregate"), _AGGREGATIONS),
        (_functions(listed, "window"), _WINDOWS),
        ((("keys", "", pair) for pair in _comparable_pairs()), _KEYS),
    ]:
        for name, template, parameters in overloads:
            if re.fullmatch(names, name):
                with contextlib.suppress(NoValues):
                    call = _draw(name, template, parameters, random.Random(f"{seed} {template} {parameters}"))
                    made.append(dataclasses.replace(call, statements=tuple(statements)))
    return made


def _functions(listed: list[list[list]], kind: str) -> Iterator[tuple[str, str, list[str]]]:
    ours, theirs = ([row for row in side if row[3] == kind] for side in listed)
    shared = ({row[0] for row in ours} & {row[0] for row in theirs}) - UNREPEATABLE - ESTIMATES - HAVE_SYNTAX
    for name, parameters in sorted({(row[0], row[2].lower().replace(", ", ",")) for row in ours + theirs}):
        parameters = split(parameters)
        # Which of the n best come first among equal keys is open. `max(x, n)` shares their code.
        if name in shared and not (name in ("max_by", "min_by") and len(parameters) == 3):
            # Trino does not say which of its functions take more of the same.
            if name in ("concat", "map_concat", "greatest", "least") and len(parameters) == 1:
                parameters = [parameters[0].removesuffix("...")] * 2
            if parameters and parameters[-1].endswith("..."):
                parameters[-1:] = [parameters[-1].removesuffix("...")] * 3
            yield name, f'"{name}"', parameters


def _pairs(*families: list[str]) -> list[list[str]]:
    """The second's sizes are its own."""
    both = (pair for family in families for pair in itertools.product(family, repeat=2))
    return [[a, re.sub(r"\b([psx])\b", r"\g<1>2", b)] for a, b in both]


def _comparable_pairs() -> list[list[str]]:
    return _pairs(_NUMBERS[3:], _TIMES[:1] + _TIMES[3:], _TIMES[1:3], _TEXTS) + [[kind, kind] for kind in TYPES]


def _operators() -> Iterator[tuple[str, str, list[str]]]:
    with_intervals = [[time, interval] for time in _TIMES for interval in _INTERVALS]
    for pair in _pairs(_NUMBERS):
        yield from (("arithmetic", f"{{0}} {operator} {{1}}", pair) for operator in "+-*/%")
    for pair in with_intervals + _pairs(_TIMES, _INTERVALS):
        yield from (("arithmetic", f"{{0}} {operator} {{1}}", pair) for operator in "+-")
    for kind in _NUMBERS + _INTERVALS:
        yield "arithmetic", "-({0})", [kind]
    for pair in _pairs(_NUMBERS, _TIMES[:1] + _TIMES[3:], _TIMES[1:3], _TEXTS) + [[kind, kind] for kind in TYPES]:
        yield "comparison", f"ROW({', '.join(_COMPARISONS)})", pair
        yield "choice", f"ROW({', '.join(_CHOICES)})", [*pair, pair[1]]
    for pair in _pairs(_TEXTS):
        yield from (("like", template, pair) for template in ("{0} LIKE {1}", "{0} LIKE {1} ESCAPE '\\'", "{0} || {1}"))
    for source, target in _pairs(["boolean", *_NUMBERS, *_TEXTS, "varbinary", "json"], [*_TIMES, "varchar"]):
        yield from (("cast", f"{cast}({{0}} AS {target})", [source]) for cast in ("CAST", "TRY_CAST"))


def _draw(name: str, template: str, parameters: list[str], rng: random.Random) -> Call:
    chosen: dict[str, str] = {}

    def choose(options: list[str]):
        return lambda match: chosen.get(match[0]) or chosen.setdefault(match[0], rng.choice(options))

    def concrete(text: str) -> str:
        text = re.sub(r"decimal\([a-z]\w*,\w+\)", choose([f"decimal({digits})" for digits in DECIMALS]), text)
        text = re.sub(r"(?<=varchar\()[a-z]\w*", choose(["2", "40", "40"]), text)
        text = re.sub(r"(?<=\bchar\()[a-z]\w*", choose(["1", "4", "10"]), text)
        return re.sub(r"(?:(?<=time\()|(?<=timestamp\())[a-z]\w*", choose(["0", "3", "6", "9"]), text)

    def with_types(text: str) -> str:
        text = re.sub(r"joniregexp|jsonpath|codepoints", "varchar", concrete(text))
        return re.sub(r"\b([a-z]\d?|any)\b", choose(TYPES), text)

    kinds = [concrete(kind) if kind in TYPES else with_types(kind) for kind in parameters]
    plain = [kind for kind in kinds if not kind.startswith("function(")]
    if template == f'"{name}"':
        numbers = itertools.count()
        spelled = (_lambda(kind, rng) if kind.startswith("function(") else f"{{{next(numbers)}}}" for kind in kinds)
        template += f"({', '.join(spelled)})"

    def argument(position: int, kind: str, earlier: list[str]) -> str:
        if hints := hinted(name, position, kind):
            return rng.choice(hints)
        # Equal arguments are an edge of their own.
        return earlier[-1] if position and plain[position - 1] == kind and rng.random() < 0.15 else value(kind, rng)

    rows: list[list[str]] = [[] for _ in range(ROWS if plain else 1)]
    for row, (position, kind) in itertools.product(rows, enumerate(plain)):
        row.append(argument(position, kind, row))
    return Call(name, concrete(template), rows)


def _lambda(kind: str, rng: random.Random) -> str:
    *parameters, result = split(kind.removeprefix("function(")[:-1])
    names = [f"x{number}" for number in range(len(parameters))]
    fitting = [name for name, parameter in zip(names, parameters, strict=True) if parameter == result]
    constant = value(result, rng, nulls=0).replace("{", "{{").replace("}", "}}")
    if len(fitting) < len(names) and result == "boolean":
        body = f"{names[-1]} IS NOT NULL"
    elif result == "integer" and len(names) == 2 and parameters[0] == parameters[1]:
        body = "0"  # A comparator must be an order.
    else:
        body = rng.choice(fitting) if fitting else f"if({names[0]} IS NOT NULL, {constant})"
    return f"({', '.join(names)}) -> {body}"
