"""TPC-H queries with many right answers, each of which still has an invariant.

In each, a value that differs between executions decides where a row is shuffled, or what it carries. Rows of one
execution add up, column by column after the first, to totals that are always the same. If readers took some
partitions from one execution and some from another, rows would be counted twice or not at all.
"""

import pyarrow.compute as pc

from ..answers.compare import WrongAnswer
from ..answers.oracle import Oracle
from ..clients.client import Result

QUERIES = {
    "random": """
        SELECT bucket, count(*) AS lines, sum(l_extendedprice) AS price, sum(l_orderkey) AS keys
        FROM (SELECT *, floor(random() * 50000) AS bucket FROM lineitem) GROUP BY bucket""",
    "limit": """
        SELECT o_orderkey, count(*) AS lines
        FROM orders JOIN (SELECT l_orderkey FROM lineitem LIMIT 300000) ON o_orderkey = l_orderkey
        GROUP BY o_orderkey""",
    "tied row_number": """
        SELECT l_orderkey, count(*) AS lines, sum(place) AS places, sum(place * place) AS squares
        FROM (SELECT *, row_number() OVER (PARTITION BY l_suppkey ORDER BY l_linestatus) AS place FROM lineitem)
        GROUP BY l_orderkey""",
    "float sum": """
        SELECT total, count(*) AS parts, sum(l_partkey) AS keys, sum(l_linenumber) AS numbers
        FROM (
            SELECT l_partkey, l_linenumber, sum(sqrt(CAST(l_extendedprice AS DOUBLE))) AS total
            FROM lineitem GROUP BY l_partkey, l_linenumber
        ) GROUP BY total""",
}


def check(oracle: Oracle, sql: str, result: Result) -> None:
    key, *measures = result.table.column_names
    if pc.count_distinct(result.table[key]).as_py() != len(result.table):
        raise WrongAnswer(f"a group appears twice in the answer to {sql}")
    totals = tuple(pc.sum(result.table[name]).as_py() for name in measures)
    oracle.check(f"SELECT {', '.join(f'sum({name})' for name in measures)} FROM ({sql})", [totals])
