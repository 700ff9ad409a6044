"""python polars_read.py HOST:PORT CATALOG SCHEMA"""

import sys

import polars as pl

address, catalog, schema = sys.argv[1:]
for sql in [
    "SELECT 1 AS one",
    f"SELECT load_id, mode, lane, weight, ship_date FROM {schema}.loads ORDER BY 1",
    f"SELECT mode, count(*) AS n, max(picked_at) AS latest FROM {schema}.loads GROUP BY 1 ORDER BY 1",
]:
    frame = pl.read_database_uri(sql, f"trino://ann@{address}/{catalog}")
    print(frame.schema, frame.rows())
