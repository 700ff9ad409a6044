"""Python's values to SQL's, and back."""

import datetime as dt
import ipaddress
import math
import numbers
import uuid
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import TYPE_CHECKING, Any
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.compute as pc

from .errors import DataError, ProgrammingError

if TYPE_CHECKING:
    import pandas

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
        # NumPy's spans of time pass for integers.
        case numbers.Integral() if hasattr(value, "__index__"):
            return str(int(value))
        case Decimal() if value.is_finite():
            return f"DECIMAL '{value:f}'"
        case numbers.Real() if not isinstance(value, numbers.Integral) and (math.isnan(value) or float(value) == value):
            spelling = "NaN" if math.isnan(value) else repr(float(value)).replace("inf", "Infinity")
            return f"DOUBLE '{spelling}'"
        case str():
            return "'" + value.replace("'", "''") + "'"
        case bytes() | bytearray() | memoryview():
            return f"X'{value.hex()}'"
        case dt.datetime():
            moment = f"TIMESTAMP '{value.isoformat(' ', 'nanoseconds' if _nanoseconds(value) else 'microseconds')}'"
            # zoneinfo's name for it, or pytz's.
            region = getattr(value.tzinfo, "key", None) or getattr(value.tzinfo, "zone", None)
            return f"at_timezone({moment}, {literal(region)})" if region else moment
        case dt.date():
            return f"DATE '{value.isoformat()}'"
        case dt.time() if value.tzinfo is None or value.utcoffset() is not None:
            return f"TIME '{value.isoformat('microseconds')}'"
        case dt.timedelta() if not value.microseconds % 1000 and not _nanoseconds(value):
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


def _nanoseconds(value: dt.datetime | dt.timedelta) -> int:
    """Those that pandas' subclasses have beyond the microsecond."""
    return getattr(value, "nanosecond" if isinstance(value, dt.datetime) else "nanoseconds", 0)


def plain(page: pa.Table, columns: list[tuple[str, str]], keeps_zones: bool) -> pa.Table:
    """The page, with the columns that Arrow has no type for in the nearest that it has."""
    for index, (name, sql_type) in enumerate(columns):
        stored = page.schema.field(index).type
        if sql_type.startswith("timestamp") and pa.types.is_struct(stored) and not keeps_zones:
            # Each value has a zone of its own.
            page = page.set_column(index, name, pc.struct_field(page.column(index), "instant"))
        elif sql_type == "uuid":
            page = page.set_column(index, name, page.column(index).cast(pa.uuid()))
    return page


def frame_of(table: pa.Table, columns: list[tuple[str, str]], options: dict) -> "pandas.DataFrame":
    """A column that pyarrow would change, or cannot convert, has the values that a cursor gives."""
    import pandas

    objects = {at: _values(it, *columns[at]) for at, it in enumerate(table.columns) if not _suits_pandas(it)}
    for at in objects:
        table = table.set_column(at, table.column_names[at], pa.nulls(len(table)))
    options = {"integer_object_nulls": not _fits_doubles(table)} | options
    if len(set(table.column_names)) == table.num_columns:
        frame = table.to_pandas(**options)
    else:
        # pyarrow chooses a column's type by its name.
        frame = pandas.concat([table.select([at]).to_pandas(**options) for at in range(table.num_columns)], axis=1)
    for at, values in objects.items():
        frame.isetitem(at, pandas.Series(values, frame.index, dtype=object))
    return frame


def _suits_pandas(column: pa.ChunkedArray) -> bool:
    if not pa.types.is_nested(column.type):
        return not pa.types.is_interval(column.type)
    # Within a row or a map, times may become plain numbers.
    if _is_awkward(column.type) or any(pa.types.is_temporal(leaf.type) for leaf in _leaves(column)):
        return False
    try:
        column.slice(0, 1).to_pandas()
    except pa.ArrowNotImplementedError:
        return False
    return True


def _fits_doubles(table: pa.Table) -> bool:
    """Whether its integers stay the same if pandas makes doubles of those that have a NULL among them."""
    integers = (leaf for column in table.columns for leaf in _leaves(column) if leaf.type == pa.int64())
    extremes = (extreme for leaf in integers for extreme in pc.min_max(leaf).as_py().values())
    return all(abs(extreme or 0) <= 2**53 for extreme in extremes)


def rows_of(page: pa.Table, columns: list[tuple[str, str]]) -> Iterator[tuple]:
    return zip(*(_values(values, *column) for values, column in zip(page.columns, columns, strict=True)), strict=True)


def _values(column: pa.ChunkedArray, name: str, sql_type: str) -> list:
    try:
        for times in (leaf for leaf in _leaves(column) if leaf.type == pa.time64("ns")):
            # Unlike the conversion, this fails for a time that has more digits than Python's.
            times.cast(pa.time64("us"))
        values = list(map(_value, column)) if _is_awkward(column.type) else column.to_pylist(maps_as_pydicts="strict")
    except (ValueError, OverflowError, KeyError) as error:
        remedy = "cast it in SQL, or read it as Arrow"
        raise DataError(f"the column {name} has a value that Python cannot hold ({error}); {remedy}") from error
    if sql_type == "ipaddress":
        return [value and _address(value) for value in values]
    if sql_type.startswith("timestamp") and pa.types.is_struct(column.type):
        return [value and _in_zone(name, *value.values()) for value in values]
    if sql_type.startswith("time") and pa.types.is_struct(column.type):
        return [value and _with_offset(**value) for value in values]
    return values


def _leaves(values: pa.ChunkedArray | pa.Array) -> Iterator[pa.Array]:
    if isinstance(values, pa.ChunkedArray):
        parts = values.chunks
    elif pa.types.is_struct(values.type):
        parts = values.flatten()
    elif pa.types.is_map(values.type):
        parts = [values.keys, values.items]
    elif pa.types.is_list(values.type):
        parts = [values.flatten()]
    else:
        yield values
        return
    for part in parts:
        yield from _leaves(part)


def _is_awkward(kind: pa.DataType) -> bool:
    """Whether pyarrow cannot make a `dict` of a row or a map in it."""
    fields = [kind.field(index) for index in range(kind.num_fields)]
    has_twins = len({field.name for field in fields}) < len(fields)
    has_nested_keys = pa.types.is_map(kind) and pa.types.is_nested(kind.key_type)
    return has_twins or has_nested_keys or any(_is_awkward(field.type) for field in fields)


def _value(scalar: pa.Scalar) -> Any:
    match scalar:
        case _ if not scalar.is_valid:
            return None
        case pa.StructScalar():
            row, names = {}, [field.name for field in scalar.type]
            for position, name in enumerate(names):
                # As in JSON.
                while name in row or (name != names[position] and name in names):
                    name += f"_{position}"
                row[name] = _value(scalar[position])
            return row
        case pa.MapScalar():
            entries = {_key(_value(entry[0])): _value(entry[1]) for entry in scalar.values}
            if len(entries) < len(scalar.values):
                raise KeyError("a map has a key twice")
            return entries
        case pa.ListScalar():
            return list(map(_value, scalar.values))
    return scalar.as_py()


def _key(value: Any) -> Any:
    """In a form that can be hashed."""
    match value:
        case list() | tuple():
            return tuple(map(_key, value))
        case dict():
            return _key(list(value.items()))
    return value


def _address(packed: bytes) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.IPv6Address(packed)
    return address.ipv4_mapped or address


def _with_offset(time: dt.time, offset: int) -> dt.time:
    return time.replace(tzinfo=dt.timezone(dt.timedelta(minutes=offset)))


def _in_zone(column: str, instant: dt.datetime, zone: str) -> dt.datetime:
    try:
        return instant.astimezone(dt.datetime.strptime(zone, "%z").tzinfo if zone[0] in "+-" else ZoneInfo(zone))
    except (KeyError, OverflowError) as error:
        raise DataError(f"the column {column} has a time in {zone} that Python cannot hold ({error})") from error
