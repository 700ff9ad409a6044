"""A query that reads many times what the tables hold, so that a rig of one terabyte can run a query of twenty.

It is several rounds of `wide`. In each, `lineitem` is a union of many scans, of which each keeps its own share of the
lines. A round therefore holds its shuffle for minutes while the scans go on, and its answer is a part of `wide`'s.
"""

from dataclasses import dataclass

from harness.answers.compare import Expected, Run


@dataclass(frozen=True)
class Round:
    # They differ between rounds, so that no engine can compute a round from another's rows.
    scans: int
    # It keeps the customers of so many of `wide`'s rows.
    rows: int


def rounds(name: str) -> list[Round]:
    """Of `largest:N`, which has about N scans in each, or `largest-tenth:N`. Any other query has none."""
    match name.split(":"):
        case ["largest", scans]:
            return [Round(int(scans) - 1, rows=64), Round(int(scans), rows=64), Round(int(scans) + 1, rows=16)]
        case ["largest-tenth", scans]:
            return [Round(round(3 * int(scans) / 10), rows=14)]
    return []


def text(name: str, wide: str) -> str:
    def of_round(number: int, it: Round) -> str:
        lines = " UNION ALL ".join(
            f"SELECT * FROM lineitem WHERE l_partkey % {it.scans} = {n}" for n in range(it.scans)
        )
        orders = f"SELECT * FROM orders WHERE o_custkey % 64 < {it.rows}"
        sql = wide.replace("lineitem JOIN orders", f"({lines}) l JOIN ({orders}) o")
        return f"SELECT {number} AS pass, * FROM ({sql}) w"

    return "\nUNION ALL ".join(of_round(*numbered) for numbered in enumerate(rounds(name))) + " ORDER BY 1, 2"


def answer(name: str, wide: Expected) -> Expected:
    rows = [row for run in wide.runs for row in run.rows]
    return Expected([Run([(number, *row)], 1) for number, it in enumerate(rounds(name)) for row in rows[: it.rows]])


def scans(name: str, table: str) -> int:
    """How often the query scans the table."""
    return sum(it.scans if table == "lineitem" else 1 for it in rounds(name))
