"""The differences that are meant, or are Trino's defects: a pattern for the statement, and the reason.

docs/sql.md lists the defects that give another answer.
"""

import re
import sys
from collections.abc import Callable
from typing import Any

from ..trino.answers import Answer

# Trino fails and we answer.
EXTENSIONS = {
    r"\b(array|row)\(.* (<|BETWEEN) ": "an order of arrays or rows that a NULL leaves open is NULL, by the standard",
    r"DATE '.*' [+-] INTERVAL": "a date plus hours is a timestamp, as in PostgreSQL and DuckDB",
    r"SELECT (CAST|.date.)\(CAST\('[\d-]{10}[T ].*(AS date|char[()\d]*)\)+ AS v": "a date is read before a time",
    r'"sum"\(c0\)': "only our final total must fit a bigint, and in Trino each one on the way",
    r'("mod"\(|\) [/%] ).*decimal\((38|30),[1-9]\d\)': "Trino overflows as it brings both to one scale",
}
# Trino answers and we fail.
FAILURES = {
    r'"width_bucket"\(.*CAST\(NULL AS double': "for a NULL bound, Trino takes whatever number its block holds",
    r"CAST\(true AS decimal\((\d+),\1\)\)": "Trino makes a 1 that the type cannot hold",
    r'"sum"\(c0\) OVER': "in a frame that moves, Trino's sum wraps around",
    r"\"human_readable_seconds\"\(DOUBLE '.*e308'": "Trino spells the greatest bigint instead",
    r"NULL AS.* LIKE .* ESCAPE": "Trino does not look at the pattern of a NULL",
    r"ROW\(.*decimal\(38,\d+\)": "the common type overflows, but Trino's optimizer drops the cast beside a constant",
}
# Trino's answer is wrong by its own documentation, or depends on its plan. We give another, or fail.
DEFECTS = {
    r'"from_utf8"\(.*CAST\(-\d{10,} AS bigint': "Trino's code point wraps around",
    r"CAST\(CAST\(TIMESTAMP '19[06].*\) AS time\(\d\)\)": "before 1970, Trino takes a second off a fraction",
    r"CAST\(-\d{19} AS bigint\) AS decimal": "Trino makes a decimal that the type cannot hold",
    r"'2024-11-03 0.* America/New_York'.* AS time\(\d\) with": "near a change of clocks, Trino takes the wrong offset",
    r"CAST\(REAL '(-?Infinity|3.4028235e38)' AS bigint": "Trino gives the nearest bigint, but fails for a double",
    r'"(from_unixtime|slice)"\(.*\), CAST\(-?\d{19} AS bigint': "Trino's count of minutes or elements wraps around",
    r'\d{19} AS bigint.*"avg"': "Trino adds integers as doubles, and we exactly",
    r'"array_except"\(.*, CAST\(ARRAY\[\] AS': "Trino keeps duplicates if the second array is empty",
    r"((ARRAY\[|ROW\().*NULL|'NaN').* IN \(SELECT": "Trino's hash table finds a NaN or a NULL inside, but its = not",
    r'ARRAY\[.*NULL.*"(max|min)"\(c0, c1\)': "Trino's heap leaves the NULL of one array in the next",
}
# Trino has mended these since, as tests/sql/mended.sql shows. Each has a test of our value beside Trino's.
MENDED: dict[str, Callable[[Any, Any], bool]] = {
    r'"round"\(.*, CAST\(-\d{3,} AS': lambda ours, theirs: (ours, theirs) == (0, "NaN"),
    r"\"format_number\"\((DOUBLE|REAL) 'NaN'": lambda ours, theirs: (ours, theirs) == ("NaN", "0"),
    r"\"format_number\"\((DOUBLE|REAL) '-?Infinity'": lambda ours, theirs: (
        (ours, theirs) in [("Infinity", "9223Q"), ("-Infinity", "-9223.37Q")]
    ),
    r"\"format_number\"\(DOUBLE '.*e308'": lambda ours, theirs: (
        (ours, theirs) == (f"{sys.float_info.max / 1e3 / 1e3 / 1e3 / 1e3 / 1e3:.0f}Q", "9223Q")
    ),
    r'"format_number"\(.*-\d': lambda ours, theirs: _has_fewer_places(ours, theirs),
    r'"r?trim"\(CAST\(.*? AS char\(\d+\)\),': lambda ours, theirs: ours.rstrip(" ") == theirs,
    # Only the calendar's units go by clocks, and only a first value outside UTC has other clocks.
    r"\"date_diff\"\([^,]*'(day|week|month|quarter|year)'[^,]*, (?![^,]*UTC).*timestamp\([4-9]\) with time zone": (
        lambda ours, theirs: abs(ours - theirs) == 1
    ),
}
# A date plus hours has another type here. Trino takes it only if the date is NULL.
_NULL_PLUS_HOURS = re.compile(r"CAST\(NULL AS date\) [+-] INTERVAL")
_REFUSALS = ("outside the years 1678 to 2261", "word_stem in the language")
# Trino's solver stops at an error of 1e-9 in the value, however small that is.
_SOLVED, _SOLVER_ERROR = '"inverse_beta_cdf"', 2e-9


def _has_fewer_places(ours: str, theirs: str) -> bool:
    """Whether ours is Trino's negative number with a unit, rounded to three digits."""
    ours_number, their_number = float(ours.rstrip("KMBTQ")), float(theirs.rstrip("KMBTQ"))
    places = (their_number > -100) + (their_number > -10)
    return their_number < 0 and ours[-1] == theirs[-1] and ours_number == round(their_number, places)


def is_known(sql: str, ours: Answer, theirs: Answer) -> bool:
    if ours.shows_a_defect:
        return False
    if any(re.search(pattern, sql) for pattern in DEFECTS) or any(words in ours.message for words in _REFUSALS):
        return True
    if _NULL_PLUS_HOURS.search(sql):
        return ours.rows == theirs.rows
    if not ours.error and not theirs.error:
        if is_mended := next((test for pattern, test in MENDED.items() if re.search(pattern, sql)), None):
            values = [value for answer in (ours, theirs) for row in answer.rows for value in row]
            return ours.types == theirs.types and len(values) == 2 and None not in values and is_mended(*values)
        return _SOLVED in sql and abs(ours.rows[0][0] - theirs.rows[0][0]) <= _SOLVER_ERROR
    patterns = EXTENSIONS if theirs.error else FAILURES
    return any(re.search(pattern, sql) for pattern in patterns)
