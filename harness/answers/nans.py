"""Floats in SQL that means the same to us and to DuckDB.

To DuckDB, NaN equals itself and exceeds every number. To Trino, no comparison with it holds but `<>`, and `max` passes
over it. The oracle alone reads what is in a comment of the form /*duckdb ...*/. There, each operand gets a macro that
puts NaN at that end of the numbers where the comparison fails. A `--` at the end hides the rest of the line.
"""

from dataclasses import dataclass

MACROS = [
    "CREATE MACRO finite(x) AS CASE WHEN isinf(x) THEN sign(x) * 1e300 ELSE x END",
    "CREATE MACRO nan_high(x) AS CASE WHEN isnan(x) THEN 'inf'::DOUBLE ELSE finite(x) END",
    "CREATE MACRO nan_low(x) AS CASE WHEN isnan(x) THEN '-inf'::DOUBLE ELSE finite(x) END",
    """CREATE MACRO nan_place(x, place) AS CASE WHEN x IS NULL THEN 0
        WHEN typeof(x) IN ('FLOAT', 'DOUBLE') AND x::VARCHAR LIKE '%nan' THEN place ELSE 2 END""",
    "CREATE MACRO ieee_between(x, a, b) AS nan_low(x) >= nan_high(a) AND nan_high(x) <= nan_low(b)",
]


@dataclass(frozen=True)
class Spelling:
    """Of the operations on one type. Unless that is a float, it is plain SQL."""

    is_float: bool

    def _for_duckdb(self, text: str) -> str:
        return f"/*duckdb {text}*/" if self.is_float else ""

    def high(self, operand: str) -> str:
        return f"{self._for_duckdb('nan_high')}({operand})"

    def low(self, operand: str) -> str:
        return f"{self._for_duckdb('nan_low')}({operand})"

    def compare(self, left: str, operator: str, right: str) -> str:
        if "DISTINCT" in operator:
            return f"{left} {operator} {right}"
        if operator.startswith(">"):
            return f"{self.low(left)} {operator} {self.high(right)}"
        return f"{self.high(left)} {operator} {self.low(right)}"

    def between(self, value: str, least: str, most: str, no: str = "") -> str:
        theirs = self._for_duckdb(f"{no}ieee_between({value}, {least}, {most}) --")
        return f"{theirs}{value} {no}BETWEEN {least} AND {most}\n"

    def among(self, value: str, candidates: list[str], no: str = "") -> str:
        return f"{self.high(value)} {no}IN ({', '.join(map(self.low, candidates))})"

    def maximum(self, value: str) -> str:
        """DuckDB's `min` is Trino's. A FILTER or an OVER may follow."""
        return self._for_duckdb(f"-min(-{value}) --") + f"max({value})\n"


def sort_key(key: str, direction: str) -> str:
    """With NULLS FIRST, Trino takes NaN for the least number. DuckDB gets a key before this one that says so.

    Comments do not nest, so a key that has one must be no float.
    """
    place, may_differ = 3 if "DESC" in direction else 1, "FIRST" in direction and "/*" not in key
    return (f"/*duckdb nan_place({key}, {place}), */" if may_differ else "") + key + direction


def literal(value: float) -> str:
    return f"CAST('{str(value).replace('inf', 'Infinity').replace('nan', 'NaN')}' AS DOUBLE)"
