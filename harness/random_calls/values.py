"""Edge values of every type, as SQL."""

import random
import re

# What a type variable may stand for.
TYPES = [
    *"boolean tinyint smallint integer bigint real double varchar varbinary date".split(),
    *("decimal(5,2)", "decimal(18,0)", "decimal(38,10)", "varchar(3)", "char(4)", "timestamp(3)", "timestamp(6)"),
    *("time(3)", "time(3) with time zone", "timestamp(3) with time zone", "interval day to second"),
    *("interval year to month", "array(bigint)", "array(double)", "row(a integer, b varchar)"),
]
DECIMALS = ["1,0", "2,2", "5,2", "10,0", "15,4", "18,0", "18,9", "19,2", "30,15", "38,0", "38,10", "38,38"]
_BITS = {"tinyint": 8, "smallint": 16, "integer": 32, "bigint": 64}
_FLOATS = (
    "0 -0 1 -1 0.5 -0.5 1.5 2.5 -2.5 0.1 0.285 0.975 2 3 10 127.5 1234.5678 1e-7 1e10 NaN Infinity -Infinity".split()
)
_TEXTS = [
    *("", " ", "a", "A", "ab", "abc", "a b", " ab ", "banana", "a,b,,c", "%", "a_c", "\\", "é", "İß", "信念 爱", "😀a"),
    *("0", "1", "-1", "12", " 7 ", "1.5", "-2.50", "1e3", "300", "true", "f", "NaN", "99999999999999999999"),
    *("2024-02-29", "2024-02-29 12:30:45.678", "12:30:45"),
]
_JSON = ["null", "true", "1", "-1.5", '"a"', '"1"', "[]", "[1,2,null]", '["a",[1]]', "{}", '{"a":1,"b":{"c":[1,"x"]}}']
_DATES = "1970-01-01 1969-12-31 2000-02-29 2021-01-03 2024-01-31 2024-03-10 2024-11-03 2024-12-30 1900-03-01".split()
_TIMES = "00:00:00.000000000 01:30:00.000000000 02:30:00.500000000 12:34:56.789123456 23:59:59.999999999".split()
_OFFSETS = ["+00:00", "-08:00", "+05:45"]
ZONES = ["UTC", "America/New_York", "Asia/Kathmandu", "Europe/Berlin", "-03:30"]
_POOLS = {
    "boolean": ["true", "false"],
    "real": [f"REAL '{x}'" for x in (*_FLOATS, "3.4028235e38", "16777217")],
    "double": [f"DOUBLE '{x}'" for x in (*_FLOATS, "1.7976931348623157e308", "4.9e-324", "9007199254740993")],
    "varbinary": ["X''", "X'00'", "X'61'", "X'c3a9'", "X'ff00ff'", "X'3f800000'", "X'8000000000000001'"],
    "json": [f"JSON '{text}'" for text in _JSON],
    "date": [f"DATE '{day}'" for day in _DATES],
    "interval day to second": [
        *(
            f"INTERVAL '{n}' {unit}"
            for n, unit in [(0, "DAY"), (1, "DAY"), (-40, "DAY"), (25, "HOUR"), (-90, "MINUTE")]
        ),
        "INTERVAL '1.001' SECOND",
    ],
    "interval year to month": [f"INTERVAL '{months}' MONTH" for months in (0, 1, -1, 12, 13, -25)],
    "uuid": ["UUID '00000000-0000-0000-0000-000000000001'", "UUID 'f2151fd2-7586-11e9-8f9e-2a86e4085a59'"],
    "ipaddress": ["IPADDRESS '10.0.0.1'", "IPADDRESS '2001:db8::1'", "IPADDRESS '255.255.255.255'"],
}


class NoValues(Exception):
    """No literal has the type."""


def quoted(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def split(text: str) -> list[str]:
    """At the commas outside parentheses."""
    parts, depth = [""], 0
    for character in text:
        depth += (character == "(") - (character == ")")
        if character == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += character
    return [part.strip() for part in parts if part.strip()]


def value(kind: str, rng: random.Random, nulls: float = 0.08) -> str:
    """`nulls` is the share of NULLs, at every depth."""
    if rng.random() < nulls:
        return f"CAST(NULL AS {kind})"
    if kind in _POOLS:
        return rng.choice(_POOLS[kind])
    family, inner = re.fullmatch(r"(\w+)(?:\((.*)\))?.*", kind).groups()
    return f"CAST({_spelled(kind, family, split(inner or ''), rng, nulls)} AS {kind})"


def _spelled(kind: str, family: str, parts: list[str], rng: random.Random, nulls: float) -> str:
    if family in _BITS:
        most = 2 ** (_BITS[family] - 1)
        return str(rng.choice([0, 1, -1, 2, 3, -2, 5, 8, 10, 16, -15, 64, 100, most - 1, -most]))
    if family == "decimal":
        precision, scale = map(int, parts)
        one = 10**scale
        digits = rng.choice([0, 1, 5, one, one // 2, one * 5 // 2, 3 * one, rng.randrange(10**precision), -1])
        digits = str(digits % 10**precision).rjust(scale + 1, "0")
        return f"DECIMAL '{rng.choice(['', '', '-'])}{digits[: len(digits) - scale]}.{digits[len(digits) - scale :]}'"
    if family in ("varchar", "char"):
        return quoted(rng.choice(_TEXTS))
    if family in ("time", "timestamp"):
        day = f"{rng.choice(_DATES)} " if family == "timestamp" else ""
        zone = f" {rng.choice(ZONES if day else _OFFSETS)}" if kind.endswith("zone") else ""
        return f"{family.upper()} '{day}{rng.choice(_TIMES)[: 9 + int(parts[0])].rstrip('.')}{zone}'"
    size = rng.choice([0, 1, 2, 3, 3, 5])
    if family == "array":
        return f"ARRAY[{', '.join(value(parts[0], rng, nulls) for _ in range(size))}]"
    if family == "map":
        keys = f"array_distinct(ARRAY[{', '.join(value(parts[0], rng, nulls=0) for _ in range(size))}])"
        values = f"ARRAY[{', '.join(value(parts[1], rng) for _ in range(size))}]"
        return f"MAP({keys}, slice({values}, 1, cardinality({keys})))" if size else "MAP()"
    if family == "row":
        return f"ROW({', '.join(value(re.sub(r'^[a-z] ', '', field), rng, nulls) for field in parts)})"
    raise NoValues(kind)
