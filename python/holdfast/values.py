"""Python's values to SQL's, and back."""

import datetime as dt
import ipaddress
import math
import numbers
import uuid
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from .errors import ProgrammingError

Date, Time, Timestamp, Binary = dt.date, dt.time, dt.datetime, bytes
DateFromTicks, TimestampFromTicks = dt.date.fromtimestamp, dt.datetime.fromtimestamp


def TimeFromTicks(ticks: float) -> dt.time:
    return dt.datetime.fromtimestamp(ticks).time()


class _Kind:
    """Equals the type in a cursor's `description`, if that is of this kind."""

    def __init__(self, *names: str):
        self._names = names

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, str) and other.replace("(", " ").split(" ")[0] in self._names)

    __hash__ = object.__hash__


STRING = _Kind("varchar", "char", "json")
BINARY = _Kind("varbinary")
NUMBER = _Kind("tinyint", "smallint", "integer", "bigint", "real", "double", "decimal")
DATETIME = _Kind("date", "time", "timestamp")
ROWID = _Kind()


def bind(sql: str, parameters: Sequence[Any]) -> str:
    """The engine's own parser finds each `?`, so no value can ever become SQL."""
    if isinstance(parameters, str | bytes | Mapping):
        raise ProgrammingError("give the parameters as a list, with one value for each ?")
    sql = sql.rstrip().removesuffix(";")
    if not len(parameters):
        return sql
    return f"EXECUTE IMMEDIATE {literal(sql)} USING {', '.join(map(literal, parameters))}"


def literal(value: Any) -> str:
    match value:
        case None:
            return "NULL"
        case bool():
            return str(value).upper()
        case numbers.Integral():
            return str(int(value))
        case Decimal() if value.is_finite():
            return f"DECIMAL '{value:f}'"
        case numbers.Real():
            spelling = "NaN" if math.isnan(value) else repr(float(value)).replace("inf", "Infinity")
            return f"DOUBLE '{spelling}'"
        case str():
            return "'" + value.replace("'", "''") + "'"
        case bytes() | bytearray() | memoryview():
            return f"X'{value.hex()}'"
        case dt.datetime():
            return f"TIMESTAMP '{value.isoformat(' ', 'microseconds')}'"
        case dt.date():
            return f"DATE '{value.isoformat()}'"
        case dt.time():
            return f"TIME '{value.isoformat('microseconds')}'"
        case dt.timedelta() if not value.microseconds % 1000:
            return f"INTERVAL '0.001' SECOND * {value // dt.timedelta(milliseconds=1)}"
        case uuid.UUID():
            return f"UUID '{value}'"
        case ipaddress.IPv4Address() | ipaddress.IPv6Address():
            return f"IPADDRESS {literal(str(value))}"
        case list():
            return f"ARRAY[{', '.join(map(literal, value))}]"
        case tuple():
            return f"ROW({', '.join(map(literal, value))})"
        case Mapping():
            return f"MAP({literal(list(value))}, {literal(list(value.values()))})"
    raise ProgrammingError(f"SQL has no value for {value!r}")


def plain(page: pa.Table, columns: list[tuple[str, str]]) -> pa.Table:
    """The page, with the columns that Arrow has no type for in the nearest that it has."""
    for index, (name, sql_type) in enumerate(columns):
        stored = page.schema.field(index).type
        if sql_type.startswith("timestamp") and pa.types.is_struct(stored):
            # Each value has a zone of its own.
            page = page.set_column(index, name, pc.struct_field(page.column(index), "instant"))
        elif sql_type == "uuid":
            page = page.set_column(index, name, page.column(index).cast(pa.uuid()))
    return page


def rows_of(page: pa.Table, columns: list[tuple[str, str]]) -> Iterator[tuple]:
    return zip(*map(_values, page.columns, (sql_type for _, sql_type in columns)), strict=True)


def _values(column: pa.ChunkedArray, sql_type: str) -> list:
    values = column.to_pylist(maps_as_pydicts="strict")
    if sql_type == "ipaddress":
        return [value and _address(value) for value in values]
    if sql_type.startswith("time") and pa.types.is_struct(column.type):
        return [value and _with_offset(**value) for value in values]
    return values


def _address(packed: bytes) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.IPv6Address(packed)
    return address.ipv4_mapped or address


def _with_offset(time: dt.time, offset: int) -> dt.time:
    return time.replace(tzinfo=dt.timezone(dt.timedelta(minutes=offset)))
