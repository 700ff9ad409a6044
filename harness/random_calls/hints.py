"""Arguments that mean something to a function, where an edge value of their type would only ever be refused."""

import re

from .values import ZONES, quoted

_UNITS = "millisecond second minute hour day week month quarter year".split()
_PATTERNS = ["", "a", "a*", "(a)(n)?", "[a-z]+", r"\d+", r"\s", "^", "$", "(?i)A", ".", ",", "(", r"\w+"]
_URLS = ["http://example.com", "https://u@a.b:8080/p/q%20r?k=v&a=1&k#top", "mailto:a@b", "/x?a=b+c", "a b", ""]
_DOCUMENTS = ["1", "null", "[1, 2.0, true]", '["a", "b"]', '{"a": 1, "b": {"c": [1, "x"]}}', "[1", ""]
_PATHS = ["$", "$.a", "$[0]", "$.b.c[1]", '$["a"]', "$.b", "$.z", "a"]
_FORMATS = ["%Y-%m-%d", "%H:%i:%s.%f", "%a %b %e %y", "%W %M %j %p", "%T %r", "%x-%v", "%%", ""]
_JODA = ["yyyy-MM-dd", "HH:mm:ss.SSS", "EEE, d MMM yy", "h a ZZ", "xxxx-ww-e", "D 'of' Y", ""]
_MOMENTS = ["2024-02-29", "2024-02-30", "12:30:45.678", "2024-02-29T12:30:45.678+05:45", "2024-W09-4", "Thu Feb 29 24"]
_SMALL = [0, 1, 2, 3, 5, 12, -1, -2]

# By a pattern for the function's name, the argument's position, and the family of its type.
_HINTS = [
    ("date_(add|diff|trunc)", 0, "varchar", _UNITS),
    ("date_add", 1, "bigint", [*_SMALL, 400, -1000]),
    ("date_(format|parse)", 1, "varchar", _FORMATS),
    ("(format|parse)_datetime", 1, "varchar", _JODA),
    ("to_(char|date|timestamp)", 1, "varchar", ["yyyy-mm-dd", "yy-mm-dd", "hh24:mi:ss.yyyy", "hh", "YYYY", ""]),
    ("to_(date|timestamp)", 0, "varchar", ["2024-02-29", "99-12-31", "12:30:45.1978", "11"]),
    ("date_parse|parse_datetime|from_iso8601_.*|date", 0, "varchar", _MOMENTS),
    ("(at|with)_timezone|from_unixtime", 1, "varchar", [*ZONES, "Nowhere"]),
    ("from_unixtime", 0, "double", [0, -1.5, 1e9, 1710054000.0005, 1730611800.999]),
    ("parse_duration", 0, "varchar", ["1ms", "1.5 h", "3d", "42.8ns", "1 x", ""]),
    ("parse_(presto_)?data_size", 0, "varchar", ["1B", "2.3MB", "0.5kB", "1YB", "9999999999999999YB", "1 kB", "MB"]),
    ("regexp_.*", 1, "varchar", _PATTERNS),
    ("regexp_replace", 2, "varchar", ["", "x", "$0$0", "$1", r"\$", "$9"]),
    ("url_extract_.*", 0, "varchar", _URLS),
    ("url_extract_parameter", 1, "varchar", ["k", "a", "z"]),
    ("json_.*|is_json_scalar", 0, "varchar", _DOCUMENTS),
    ("json_(extract.*|size)", 1, "varchar", _PATHS),
    ("from_(hex|base32|base64.*)", 0, "varchar", ["", "61", "C3a9", "YQ==", "YQ", "ME======", "-_8=", "+/8=", "z"]),
    (".*_cdf|t_pdf|wilson_interval_.*", None, "double", [0, 0.025, 0.5, 0.9, 1, 1.96, 3, 30, -1]),
    # Whether squares that overflow give an infinity or NaN depends on how the rows are split, in Trino too.
    ("corr|covar_.*|regr_.*|stddev.*|var.*|skewness|kurtosis", None, "double|real", [0, -1, 0.1, 2.5, 1234.5, "NaN"]),
    ("approx_distinct", 1, "double", [0.01]),
    ("min|max", 1, "bigint", [3]),
    ("lag|lead", 1, "bigint", [0, 1, 2, 20]),
    ("nth_value", 1, "bigint", [1, 2, 20]),
    ("ntile", 0, "bigint", [1, 4, 20]),
    # A large count would fill Trino's heap.
    ("[lr]pad|repeat|bar|sequence|ngrams|combinations", None, "(big|small|tiny)?int(eger)?", _SMALL),
]


def hinted(function: str, position: int, kind: str) -> list[str]:
    for names, at, family, values in _HINTS:
        if re.fullmatch(names, function) and at in (position, None) and re.fullmatch(family, kind.split("(")[0]):
            return [f"CAST({quoted(str(value))} AS {kind.split('(')[0]})" for value in values]
    return []
