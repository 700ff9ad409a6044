"""Answers as Trino's protocol gives them, from Trino or from us, and how two of them differ.

No client library stands between: what is compared is the JSON on the wire, with each column's name and type.
"""

import itertools
import math
import os
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum
from typing import Any

import requests

MAX_ROWS = 2_000_000
_INSIDES = re.compile(r"\b(U?Int|Float|Decimal|Date|Time)\d\d+\b|Utf8|Binary|Some\(|\w \{ \w+:|\w#\d|Exec\b")
_local = threading.local()
# Or parent and child would share a connection.
os.register_at_fork(after_in_child=lambda: _local.__dict__.clear())


def _http() -> requests.Session:
    if not hasattr(_local, "session"):
        _local.session = requests.Session()
        # To look for a proxy would cost more than the request.
        _local.session.trust_env = False
    return _local.session


@dataclass
class Answer:
    names: list[str] = field(default_factory=list)
    types: list[str] = field(default_factory=list)
    rows: list[list] = field(default_factory=list)
    error: str | None = None
    message: str = ""

    @property
    def shows_a_defect(self) -> bool:
        """Whether it is an internal error, or one that speaks of Rust's or Arrow's values and not of SQL's."""
        return self.error in ("INTERNAL", "PLANNING_FAILED") or bool(_INSIDES.search(self.message.partition("\n")[0]))

    def __str__(self) -> str:
        if self.error:
            return f"{self.error}: {self.message}"
        columns = ", ".join(f"{name} {kind}" for name, kind in zip(self.names, self.types, strict=True))
        return f"({columns}) {len(self.rows)} rows: {str(self.rows[:5])[:500]}"


@dataclass(frozen=True)
class Endpoint:
    url: str
    catalog: str | None = None
    schema: str | None = None
    zone: str = "UTC"
    language: str | None = None

    def ask(self, sql: str, timeout: float = 300) -> Answer:
        http = _http()
        session = {"User": "ann", "Catalog": self.catalog, "Schema": self.schema, "Time-Zone": self.zone}
        session["Language"] = self.language
        headers = {f"X-Trino-{name}": value for name, value in session.items() if value}
        headers["X-Trino-Client-Capabilities"] = "PARAMETRIC_DATETIME"
        answer, deadline = Answer(), time.monotonic() + timeout
        reply = http.post(f"{self.url}/v1/statement", sql.encode(errors="replace"), headers=headers, timeout=timeout)
        while True:
            reply.raise_for_status()
            document = reply.json()
            if error := document.get("error"):
                return Answer(error=error["errorName"], message=error.get("message") or "")
            if columns := document.get("columns"):
                answer.names, answer.types = ([column[key] for column in columns] for key in ("name", "type"))
            answer.rows += document.get("data", [])
            if "nextUri" not in document:
                return answer
            if time.monotonic() > deadline or len(answer.rows) > MAX_ROWS:
                http.delete(document["nextUri"], headers=headers, timeout=timeout)
                return Answer(error="GIVEN_UP", message=f"over {timeout} s or {MAX_ROWS} rows")
            reply = http.get(document["nextUri"], headers=headers, timeout=timeout)

    def rows(self, sql: str) -> list[list]:
        answer = self.ask(sql)
        assert answer.error is None, f"{sql[:500]}\n{answer}"
        return answer.rows


class Verdict(Enum):
    SAME = "same"
    OTHER_TYPE = "same value, other type or name"
    REFUSED = "refused by name"
    FAILED = "other error"
    DIFFERENT = "silently different"
    OPEN = "both valid"


REFUSALS = {"NOT_SUPPORTED", "FUNCTION_NOT_FOUND"}
_DRAWS = re.compile(r'\b(rand|random|uuid|shuffle)"?\s*\(|\btablesample\b', re.I)
# Enough for a coin to show both sides.
_REDRAWS = 20
# Values that depend on the clock or on the engine, each with another of its type for a number of seconds.
_OF_THE_ENGINE = {
    r"\b(now\s*\(\s*\)|(current_|local)time(stamp)?\b(\s*\(\d+\))?)": r"date_add('second', {}, \g<0>)",
    r"\bcurrent_date\b": "CAST(date_add('second', {}, localtimestamp) AS date)",
    r"\b(version\s*\(\s*\)|current_(catalog|schema)\b)": "CAST({} AS varchar)",
}
_LATEST_SECONDS = 999 * 86400
_CHOOSES = re.compile(r"\b(arbitrary|any_value)\s*\(", re.I)
_ESTIMATES = re.compile(r'\b(approx_\w+|[qt]digest_agg|make_set_digest)"?\s*\(', re.I)
# Three standard errors of the difference between two estimates that each have the documented 2.3%.
_ESTIMATE_TOLERANCE = 0.1
_GATHERS = re.compile(r"\b(array_agg|multimap_agg|map_keys|map_values|map_entries)\s*\(", re.I)
_CUT = r"\b(?:(?:limit|offset)\s+\d+(?:\s+rows?)?|fetch\s+(?:first|next)[\s\w]*?(?:only|ties))\s*"


def judge(sql: str, ours: Answer, theirs: Answer, ask_trino: Callable[[str], Answer]) -> Verdict:
    """Trino must have answered. `OPEN` means that the answers differ, in a way that the statement leaves open."""
    if ours.error:
        return Verdict.REFUSED if ours.error in REFUSALS else Verdict.FAILED
    if len(ours.types) != len(theirs.types):
        return Verdict.DIFFERENT
    tolerance = 1e-5 if any("real" in kind for kind in theirs.types) else 1e-9
    mine, wanted = _values(ours), _values(theirs)

    def alike(left: list, right: list, tolerance: float = tolerance) -> bool:
        return _close(_in_order(left), _in_order(right), tolerance)

    has_same_columns = (ours.names, ours.types) == (theirs.names, theirs.types)
    keys = _sort_keys(sql, theirs.names)
    in_order = _close(*([[row[key] for key in keys or []] for row in rows] for rows in (mine, wanted)), tolerance)
    if alike(mine, wanted) and in_order:
        if not has_same_columns:
            return Verdict.OTHER_TYPE
        return Verdict.OPEN if keys is None and not _close(mine, wanted, tolerance) else Verdict.SAME
    is_open = (
        _is_another_draw(sql, mine, wanted, ask_trino, alike)
        or (in_order and len(mine) == len(wanted) and _is_another_cut(sql, mine, ask_trino))
        or (
            _gathers_in_any_order(sql)
            and alike(*([list(map(_sorted, row)) for row in rows] for rows in (mine, wanted)))
        )
        or (_ESTIMATES.search(sql) and alike(_estimates(ours), _estimates(theirs), _ESTIMATE_TOLERANCE))
        or (
            any("map(map(" in kind for kind in theirs.types)
            and alike(_with_sorted_keys(mine), _with_sorted_keys(wanted))
        )
    )
    if not is_open:
        return Verdict.DIFFERENT
    return Verdict.OPEN if has_same_columns else Verdict.OTHER_TYPE


def same_rows(sql: str, left: list[list], right: list[list], tolerance: float) -> bool:
    """In the same order, if the statement has an ORDER BY outside all parentheses."""
    if _sort_keys(sql, []) == []:
        left, right = _in_order(left), _in_order(right)
    return _close(left, right, tolerance)


def _values_by_chance(sql: str, draw: int) -> str:
    """The statement at another time, the same in all its rows and calls, and with chance for the engine's choices."""
    seconds = random.Random(draw).randrange(_LATEST_SECONDS)
    for pattern, other in _OF_THE_ENGINE.items():
        sql = re.sub(pattern, other.format(seconds), sql, flags=re.I)
    while call := _CHOOSES.search(sql):
        end = _past_brackets(sql, call.end() - 1) - 1
        sql = f"{sql[: call.start()]}min_by({sql[call.end() : end]}, random()){sql[end + 1 :]}"
    return sql


def _recut(sql: str, form: str) -> str:
    """The statement, with `form` in place of each subquery that has a LIMIT but no ORDER BY."""
    # From the last bracket to the first, so that no change moves one that is still to come.
    for start in reversed([bracket.end() for bracket in re.finditer(r"\(", sql)]):
        inner = sql[start : _past_brackets(sql, start - 1) - 1]
        cut = re.search(f"(?:{_CUT})+$", inner, re.I)
        if cut and _sort_keys(inner, []) == []:
            sql = sql[:start] + form.format(rows=inner[: cut.start()], cut=cut[0]) + sql[start + len(inner) :]
    return sql


def _past_brackets(sql: str, start: int) -> int:
    depths = itertools.accumulate({"(": 1, ")": -1}.get(symbol, 0) for symbol in sql[start:])
    return start + 1 + next((at for at, depth in enumerate(depths) if depth == 0), len(sql))


def _is_another_draw(
    sql: str, mine: list[list], wanted: list[list], ask_trino: Callable[[str], Answer], alike: Callable[..., bool]
) -> bool:
    """Whether Trino's own answer changes, when it is asked again, in each way in which ours differs from it."""

    def drawn(draw: int) -> str:
        # Another time, or another choice of a value, would excuse any count of rows.
        moved = _values_by_chance(sql, draw) if len(mine) == len(wanted) else sql
        return _recut(moved, "SELECT * FROM ({rows}) ORDER BY random() {cut}")

    if drawn(0) == sql and not _DRAWS.search(sql):
        return False

    def counted(values: list) -> Counter:
        return Counter(str(_rank(_sorted(value))) for value in values)

    uncut = _recut(sql, "{rows}")
    without_limits = None if uncut == sql else counted(_values(ask_trino(uncut)))

    def beyond_limits(rows: list[list]) -> set:
        return set() if without_limits is None or counted(rows) <= without_limits else {"beyond"}

    def differences(rows: list[list]) -> set:
        if alike(rows, wanted):
            return set() if rows == wanted else {"order"}
        found = {"rows", "order", *beyond_limits(rows)} | ({"count"} if len(rows) != len(wanted) else set())
        for n in range(len(wanted[0]) if wanted else 0):
            these, those = ([[row[n]] for row in part] for part in (rows, wanted))
            if not alike(these, those):
                seen, known = counted(these).keys(), counted(those).keys()
                # More or fewer rows of one and the same value say nothing of that column.
                if len(rows) == len(wanted) or len(seen | known) > 1:
                    found.add(("values", n))
                if seen - known:
                    found.add(("new values", n))
        return found

    unexplained = differences(mine) - beyond_limits(wanted)
    for draw in range(_REDRAWS):
        # The comment keeps a cache from answering.
        if not (again := ask_trino(f"/* {draw} */ {drawn(draw)}")).error:
            unexplained -= differences(_values(again))
        if not unexplained:
            return True
    return False


def _gathers_in_any_order(sql: str) -> bool:
    """Whether it makes arrays of rows or of a map, and none of those calls has an ORDER BY, or a window with one."""

    def is_ordered(call: re.Match) -> bool:
        end = _past_brackets(sql, call.end() - 1)
        while clause := re.match(r"\s*(filter|over)\s*\(", sql[end:], re.I):
            end = _past_brackets(sql, end + clause.end() - 1)
        return bool(re.search(r"\border\s+by\b", sql[call.end() : end], re.I))

    calls = list(_GATHERS.finditer(sql))
    return bool(calls) and not any(map(is_ordered, calls))


def _is_another_cut(sql: str, rows: list[list], ask_trino: Callable[[str], Answer]) -> bool:
    """Whether Trino gives all these rows once the last LIMIT is gone."""
    uncut = re.sub(f"(?:{_CUT})+$", "", sql, flags=re.I)
    if uncut == sql:
        return False
    mine, allowed = (Counter(str(_rank(row)) for row in part) for part in (rows, _values(ask_trino(uncut))))
    return mine <= allowed


def _values(answer: Answer) -> list[list]:
    """Decimals travel as text. They become numbers with all their digits, so that 1.50 is 1.5 of another type."""

    def plain(value: Any, kind: str) -> Any:
        if kind.startswith("decimal") and isinstance(value, str):
            whole, _, fraction = value.partition(".")
            return f"{whole}.{fraction.rstrip('0')}" if fraction.strip("0") else int(whole)
        return value

    if not any(kind.startswith("decimal") for kind in answer.types):
        return answer.rows
    return [list(map(plain, row, answer.types)) for row in answer.rows]


def _estimates(answer: Answer) -> list[list]:
    """With all numbers as floats, which are compared within a tolerance, and without the bytes of sketches."""

    def plain(value: Any, kind: str) -> Any:
        if isinstance(value, list):
            return [plain(item, kind) for item in value]
        if re.match(r"varbinary|\w*(digest|hyperloglog)", kind, re.I):
            return value is None
        return float(value) if type(value) is int else value

    return [list(map(plain, row, answer.types)) for row in answer.rows]


def _with_sorted_keys(value: Any) -> Any:
    """A map that is a key is spelled as text, with its entries in no particular order."""
    if isinstance(value, dict):
        return {str(sorted(key.strip("{}").split(", "))): item for key, item in value.items()}
    return list(map(_with_sorted_keys, value)) if isinstance(value, list) else value


def _close(left: Any, right: Any, tolerance: float) -> bool:
    if left == right:
        return True
    if isinstance(left, list) and isinstance(right, list):
        return len(left) == len(right) and all(_close(a, b, tolerance) for a, b in zip(left, right, strict=True))
    if isinstance(left, dict) and isinstance(right, dict):
        return left.keys() == right.keys() and all(_close(left[key], right[key], tolerance) for key in left)
    are_floats = isinstance(left, float) and isinstance(right, float)
    return are_floats and math.isclose(left, right, rel_tol=tolerance, abs_tol=tolerance / 1000)


def _in_order(rows: list[list]) -> list[list]:
    """Rows whose ranks tie may still differ, as 172799.49 and 172799.52 do."""
    return sorted(rows, key=lambda row: (_rank(row), str(row)))


def _rank(value: Any) -> tuple:
    """An order on all values, in which floats that are nearly equal nearly always tie."""
    if isinstance(value, list):
        return 3, [_rank(item) for item in value]
    if isinstance(value, dict):
        return 4, sorted((key, _rank(item)) for key, item in value.items())
    if isinstance(value, int | float):
        return 1, float(f"{value:.7g}") if isinstance(value, float) else value
    return (0,) if value is None else (2, value)


def _sorted(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _sorted(item) for key, item in value.items()}
    return sorted(map(_sorted, value), key=_rank) if isinstance(value, list) else value


def _sort_keys(sql: str, names: list[str]) -> list[int] | None:
    """The columns of the outermost ORDER BY, or None if one of its keys is not a column of the result."""
    outer = re.sub(r"'[^']*'|--[^\n]*|/\*.*?\*/", " ", sql, flags=re.S)
    while (flatter := re.sub(r"\([^()]*\)", "@", outer)) != outer:
        outer = flatter
    clause = re.search(r"\border\s+by\b(.*?)(?:\b(?:limit|offset|fetch)\b|$)", outer, re.I | re.S)
    keys, names = [], [name.lower() for name in names]
    for key in clause[1].lower().split(",") if clause else []:
        key = re.sub(r'\b(asc|desc|nulls\s+(first|last))\b|"', "", key).strip()
        if key.isdigit():
            keys.append(int(key) - 1)
        elif re.fullmatch(r"[\w.]+", key) and names.count(name := key.rpartition(".")[2]) == 1:
            keys.append(names.index(name))
        else:
            return None
    return keys
