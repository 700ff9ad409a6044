"""Whether two Arrow tables are the same answer to a query that the harness cannot take apart."""

import itertools
import re
from decimal import Decimal
from typing import Any

import pyarrow as pa

from ..answers.compare import same_value

LAST_ORDER_BY = re.compile(r"\border\s+by\s+([^()]*?)(\b(limit|offset)\b[^()]*)?;?\s*$", re.I | re.S)
LAST_LIMIT = re.compile(r"\blimit\s+\d+(\s+offset\s+\d+)?\s*;?\s*$", re.I)


def same_answer(sql: str, answer: pa.Table, expected: pa.Table, allowed: pa.Table | None = None) -> bool:
    """Rows may come in any order, but for the leading sort keys that are columns of the answer. They may be any of
    those `allowed`."""
    if answer.shape != expected.shape:
        return False
    rows, wanted = rows_of(answer), rows_of(expected)
    keys = list(itertools.takewhile(lambda key: key is not None, _sort_keys(sql, expected.column_names)))
    if not all(_same(row[key], other[key]) for row, other in zip(rows, wanted, strict=True) for key in keys):
        return False
    # Sorted alike, a row's partner is nearly always the first that is left.
    wanted = sorted(wanted if allowed is None else rows_of(allowed), key=repr)
    for row in sorted(rows, key=repr):
        partner = next((number for number, other in enumerate(wanted) if _same(row, other)), None)
        if partner is None:
            return False
        del wanted[partner]
    return True


def without_limit(sql: str, names: list[str]) -> str | None:
    """The query that gives all rows which this one may choose from, if its answer shows all of its sort keys."""
    unlimited, count = LAST_LIMIT.subn("", sql)
    return unlimited if count and None not in _sort_keys(sql, names) else None


def _sort_keys(sql: str, names: list[str]) -> list[int | None]:
    """The column of each key of the outermost ORDER BY, or None for a key that is not a column."""
    outermost, count = sql, 1
    while count:
        outermost, count = re.subn(r"\([^()]*\)", "?", outermost)
    found = LAST_ORDER_BY.search(outermost)
    words = re.sub(r"\b(asc|desc|nulls|first|last)\b", "", found[1].lower()).split(",") if found else []
    return [
        int(word) - 1 if word.isdigit() else names.index(word) if names.count(word) == 1 else None
        for word in map(str.strip, words)
    ]


def rows_of(table: pa.Table) -> list[tuple]:
    return list(zip(*([_value(cell) for cell in column] for column in table.columns), strict=True))


def _value(cell: pa.Scalar) -> Any:
    """Times and dates are taken as nanoseconds, since Python's own cannot hold those, or distant years."""
    if not cell.is_valid:
        return None
    if isinstance(cell, pa.DictionaryScalar | pa.RunEndEncodedScalar | pa.UnionScalar):
        return _value(cell.value)
    if isinstance(cell, pa.ListScalar):
        return [_value(item) for item in cell.values]
    if isinstance(cell, pa.StructScalar) and _is_zoned(cell.type):
        return _value(cell[0])
    if pa.types.is_interval(cell.type):
        span = cell.as_py()
        nanoseconds = getattr(span, "days", 0) * 86_400 * 10**9 + getattr(span, "nanoseconds", 0)
        return [span.months, nanoseconds] if span.months else nanoseconds
    if isinstance(cell, pa.StructScalar):
        return [_value(cell[index]) for index in range(len(cell))]
    if unit := getattr(cell.type, "unit", None):
        return cell.value * {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}[unit]
    if pa.types.is_date(cell.type):
        return cell.value * 10**6 * (86_400_000 if pa.types.is_date32(cell.type) else 1)
    if pa.types.is_decimal(cell.type) and cell.type.scale < 0:
        return cell.cast(pa.float64()).as_py()
    return cell.as_py()


def _is_zoned(type: pa.StructType) -> bool:
    """Whether it is our `timestamp with time zone` in which each value has a zone of its own."""
    return len(type) == 2 and pa.types.is_timestamp(type[0].type) and type[1].name == "zone"


def _same(value: Any, expected: Any) -> bool:
    if isinstance(value, list | tuple) and isinstance(expected, list | tuple):
        return len(value) == len(expected) and all(map(_same, value, expected))
    if isinstance(value, float) and isinstance(expected, Decimal):
        # Where we give a quotient as a double, DataFusion cuts it off at some digit.
        return same_value(value, expected) or abs(value - float(expected)) < 10 ** expected.as_tuple().exponent
    return same_value(value, expected)
