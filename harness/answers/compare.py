"""Decides whether some rows are one of the answers that SQL allows.

SQL leaves open the order of rows whose sort keys tie, and which of them a LIMIT or OFFSET cuts off. So an expected
answer is a list of runs of tied rows, and says how many rows to take from each. Values must be equal, except where one
side computed with floats. DuckDB divides and averages decimals into floats, so a decimal must be that float, rounded.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

RELATIVE_TOLERANCE = 1e-9
ABSOLUTE_TOLERANCE = 1e-9


class WrongAnswer(AssertionError):
    pass


class Rounded(Decimal):
    """From a rival that may cut a quotient off. Against a float, its last digit may be off by one."""


@dataclass(frozen=True)
class Run:
    rows: list[tuple]
    take: int


@dataclass(frozen=True)
class Expected:
    runs: list[Run]

    def check(self, rows: Sequence[tuple]) -> None:
        count = sum(run.take for run in self.runs)
        if len(rows) != count:
            sample = [row for run in self.runs[:3] for row in run.rows[:3]][:3]
            raise WrongAnswer(f"{len(rows)} rows where {count} were expected: {list(rows[:3])} and {sample}")
        start = 0
        for run in self.runs:
            if (stray := _stray_row(rows[start : start + run.take], run.rows)) is not None:
                where = f"rows {start} to {start + run.take - 1}"
                raise WrongAnswer(f"{where} hold\n  {stray}\nbut should be drawn, once each, from\n  {run.rows[:5]}")
            start += run.take


def runs_of(rows: Sequence[tuple], keys: Sequence[int], width: int, start: int, stop: int | None) -> list[Run]:
    """Cuts sorted rows into runs, for the answer `rows[start:stop]`. Columns from `width` on are only sort keys."""
    stop = len(rows) if stop is None else min(stop, len(rows))
    runs, first = [], 0
    for end in range(1, len(rows) + 1):
        if end == len(rows) or not all(same_value(rows[first][key], rows[end][key]) for key in keys):
            if (take := min(end, stop) - max(first, start)) > 0:
                runs.append(Run([row[:width] for row in rows[first:end]], take))
            first = end
    return runs


def same_value(actual: Any, expected: Any) -> bool:
    if isinstance(actual, list | tuple) and isinstance(expected, list | tuple):
        return len(actual) == len(expected) and all(map(same_value, actual, expected))
    if not (isinstance(actual, float) or isinstance(expected, float)):
        return actual == expected
    if not all(isinstance(value, int | float | Decimal) for value in (actual, expected)):
        return False
    if math.isnan(actual) or math.isnan(expected):
        return math.isnan(actual) and math.isnan(expected)
    slack = ABSOLUTE_TOLERANCE
    if isinstance(actual, Decimal):
        slack += 10.0 ** actual.as_tuple().exponent * (1 if isinstance(actual, Rounded) else 0.5)
    return math.isclose(actual, expected, rel_tol=RELATIVE_TOLERANCE, abs_tol=slack)


def _stray_row(rows: Sequence[tuple], allowed: Sequence[tuple]) -> tuple | None:
    """A row that is left over when each row is paired with an allowed row of its own."""
    width = len(allowed[0])
    if stray := next((row for row in rows if len(row) != width), None):
        return stray
    try:
        got, want = Counter(rows), Counter(allowed)
        rows, allowed = list((got - want).elements()), list((want - got).elements())
    except TypeError:
        pass  # Lists and structs have no hash, so all rows go the slow way.
    loose = {c for row in (*rows, *allowed) for c, value in enumerate(row) if isinstance(value, float | list | dict)}
    candidates = defaultdict(list)
    for row in allowed:
        candidates[_without(row, loose)].append(row)
    for row in rows:
        bucket = candidates[_without(row, loose)]
        partner = next((n for n, other in enumerate(bucket) if same_value(row, other)), None)
        if partner is None:
            return row
        del bucket[partner]
    return None


def _without(row: tuple, columns: set[int]) -> tuple:
    return tuple(value for column, value in enumerate(row) if column not in columns)
