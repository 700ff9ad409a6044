"""The queries, their answers, and the bytes that each cannot do without."""

import datetime
import re
from collections.abc import Iterable

from pyarrow.parquet import FileMetaData, RowGroupMetaData

from harness import tpc
from harness.answers.compare import Expected, Run

from . import largest
from .largest import WIDE

# Beyond scale 1, the rounding of a quotient decides a rank or a comparison in four more.
UNJUDGED = {"tpch": [], "tpcds": [*tpc.ROUNDING_QUERIES["tpcds"], "q44", "q49", "q63", "q74"]}

# The first and the last date that a query wants of a column.
DATE_RANGES = {
    "q01": {"l_shipdate": ("1992-01-01", "1998-09-02")},
    "q03": {"l_shipdate": ("1995-03-16", "1998-12-31"), "o_orderdate": ("1992-01-01", "1995-03-14")},
    "q04": {"o_orderdate": ("1993-07-01", "1993-09-30")},
    "q05": {"o_orderdate": ("1994-01-01", "1994-12-31")},
    "q06": {"l_shipdate": ("1994-01-01", "1994-12-31")},
    "q07": {"l_shipdate": ("1995-01-01", "1996-12-31")},
    "q08": {"o_orderdate": ("1995-01-01", "1996-12-31")},
    "q10": {"o_orderdate": ("1993-10-01", "1993-12-31")},
    "q12": {"l_receiptdate": ("1994-01-01", "1994-12-31")},
    "q14": {"l_shipdate": ("1995-09-01", "1995-09-30")},
    "q15": {"l_shipdate": ("1996-01-01", "1996-03-31")},
    "q20": {"l_shipdate": ("1994-01-01", "1994-12-31")},
}


def text(name: str, scale: float, suite: str = "tpch") -> str:
    if suite == "tpcds":
        return tpc.queries(suite)[name]
    if name == "wide":
        return WIDE
    if largest.rounds(name):
        return largest.text(largest.rounds(name))
    # The specification scales the fraction of query 11.
    sql = tpc.queries("tpch")[name].replace("0.0001000000", f"{0.0001 / scale:.10f}")
    # Query 22 compares with a mean, which Trino's dialect would round to cents and DuckDB's would not.
    return sql.replace("avg(c_acctbal)", "avg(CAST(c_acctbal AS double))")


def largest_answer(name: str, wide: Expected) -> Expected:
    rows = largest.answer(largest.rounds(name), [row for run in wide.runs for row in run.rows])
    return Expected([Run([row], 1) for row in rows])


def needed_bytes(name: str, footers: Iterable[FileMetaData], suite: str = "tpch") -> int:
    """The stored size of the columns that it names, once each, in the row groups that its dates do not rule out.

    TPC-DS has its dates in another table, so for it this is what a reader that skips nothing would need.
    The largest query stands for one over larger tables, so each of its scans counts.
    """
    named = set(re.findall(r"\w+", text(name, 1, suite).lower()))
    dates = DATE_RANGES.get(name, {}) if suite == "tpch" else {}

    def of_row_group(group: RowGroupMetaData) -> int:
        chunks = {chunk.path_in_schema: chunk for chunk in map(group.column, range(group.num_columns))}
        for column in dates.keys() & chunks.keys():
            first, last = map(datetime.date.fromisoformat, dates[column])
            if chunks[column].statistics.max < first or last < chunks[column].statistics.min:
                return 0
        table = "lineitem" if "l_orderkey" in chunks else "orders"
        scans = largest.scans(name, table) if largest.rounds(name) else 1
        return scans * sum(chunks[column].total_compressed_size for column in named & chunks.keys())

    return sum(of_row_group(footer.row_group(n)) for footer in footers for n in range(footer.num_row_groups))
