"""A query that reads many times what the tables hold, so that a rig of one terabyte can run a query of twenty.

It is several rounds of `wide`. In each, `lineitem` is a union of many scans, of which each keeps its own share of the
lines. A round therefore holds its shuffle for minutes while the scans go on, and its answer is a part of `wide`'s.
The machines of a large fleet import this, so it needs nothing but Python.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

# Every line with its order, then each customer's lines in time order: two shuffles of wide rows that nothing reduces.
WIDE = """
SELECT o_custkey % 64 AS bucket, count(*) AS lines, sum(n * l_linenumber) AS places,
       sum(l_extendedprice * (n % 7)) AS weighted, sum(CASE WHEN l_comment > previous THEN 1 ELSE 0 END) AS rises,
       sum(CASE WHEN o_comment > l_comment THEN n ELSE 0 END) AS mixed,
       sum(CASE WHEN l_shipinstruct > l_shipmode THEN n ELSE length(o_clerk) END) AS other,
       sum((l_partkey + l_suppkey + n) % 1000) AS keys
FROM (SELECT o_custkey, o_comment, o_clerk, l_comment, l_linenumber, l_extendedprice, l_shipinstruct, l_shipmode,
             l_partkey, l_suppkey, row_number() OVER w AS n, lag(l_comment) OVER w AS previous
      FROM lineitem JOIN orders ON l_orderkey = o_orderkey
      WINDOW w AS (PARTITION BY o_custkey ORDER BY l_shipdate, l_orderkey, l_linenumber)) t
GROUP BY 1 ORDER BY 1"""
WIDE_ROWS = 64


@dataclass(frozen=True)
class Round:
    # They differ between rounds, so that no engine can compute a round from another's rows.
    scans: int
    # It keeps the customers of so many of `wide`'s rows.
    rows: int = WIDE_ROWS


def rounds(name: str) -> list[Round]:
    """Of `largest:N`, which has about N scans in each, or `largest-tenth:N`. Any other query has none."""
    match name.split(":"):
        case ["largest", scans]:
            return [Round(int(scans) - 1, rows=64), Round(int(scans), rows=64), Round(int(scans) + 1, rows=16)]
        case ["largest-tenth", scans]:
            return [Round(round(3 * int(scans) / 10), rows=14)]
    return []


def text(rounds: Sequence[Round], lineitem: str = "lineitem", orders: str = "orders") -> str:
    """`lineitem` and `orders` are the tables to read, or subqueries in their place."""

    def of_round(number: int, it: Round) -> str:
        lines = " UNION ALL ".join(
            f"SELECT * FROM {lineitem} WHERE l_partkey % {it.scans} = {n}" for n in range(it.scans)
        )
        kept = f"SELECT * FROM {orders} WHERE o_custkey % 64 < {it.rows}"
        sql = WIDE.replace("lineitem JOIN orders", f"({lines}) l JOIN ({kept}) o")
        return f"SELECT {number} AS pass, * FROM ({sql}) w"

    return "\nUNION ALL ".join(of_round(*numbered) for numbered in enumerate(rounds)) + " ORDER BY 1, 2"


def answer(rounds: Sequence[Round], wide: Sequence[Sequence[Any]]) -> list[tuple[Any, ...]]:
    """From the rows of `wide`, in their order."""
    return [(number, *row) for number, it in enumerate(rounds) for row in wide[: it.rows]]


def scans(name: str, table: str) -> int:
    """How often the query scans the table."""
    return sum(it.scans if table == "lineitem" else 1 for it in rounds(name))
