"""What a scan loses when workers plan it: the same queries with a high limit on listed files, and with a low one."""

from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

from harness.paths import DATA, build_once
from harness.tables.iceberg import NAMESPACE, folder_catalog

from ..options import Options
from .rig import Report, cloud, nodes, workers_cpu_seconds

ORDERS = 3_000_000
LIMITS = {"listed": 10_000, "over the limit": 20, "far over it": 0}
QUERIES = {
    "scan": "SELECT sum(item), sum(price) FROM lines",
    "scan again": "SELECT sum(item), sum(price) FROM lines",
    "join by the clustered key": "SELECT shop % 7, sum(price) FROM orders JOIN lines USING (id) GROUP BY 1 ORDER BY 1",
    "selective join": "SELECT sum(price) FROM lines JOIN orders ON item = orders.id WHERE shop = 77",
}


def compare(options: Options, report: Report) -> None:
    rows = _rows()

    def write(folder: Path) -> None:
        catalog, _ = folder_catalog(folder)
        for name, table in rows.items():
            small = {"write.target-file-size-bytes": str(1 << 20)}
            catalog.create_table(f"{NAMESPACE}.{name}", table.schema, properties=small).append(table)

    with duckdb.connect() as db:
        for name, table in rows.items():
            db.register(name, table)
        expected = {sql: db.sql(sql).fetchall() for sql in QUERIES.values()}
    with cloud(options, build_once(DATA / "clustered-iceberg", write) / NAMESPACE) as place:
        for how, limit in [*LIMITS.items()] * options.runs:
            # The tables are small, so the sizes that choose a plan are scaled down with them.
            with nodes(options, place, listed_files=limit, split_bytes="4MiB", broadcast_bytes="4MiB") as cluster:
                client = cluster.start(1, options.workers).client()
                for name, sql in QUERIES.items():
                    cpu_seconds, requests = workers_cpu_seconds(cluster), place.proxy.count("GET")
                    with report.timed(f"{name}, {how}"):
                        report.check(name, client.query(sql).rows, expected[sql])
                    report.add(f"{name}, {how}: CPU, s", workers_cpu_seconds(cluster) - cpu_seconds)
                    report.add(f"{name}, {how}: requests", place.proxy.count("GET") - requests)


def _rows() -> dict[str, pa.Table]:
    """Orders and their lines, both in the order of `id`. A few items are far more common than the others."""
    random = np.random.default_rng(1)
    ids = np.repeat(np.arange(ORDERS), random.integers(1, 7, ORDERS))
    lines = {"id": ids, "item": random.zipf(1.1, len(ids)) % ORDERS, "price": random.integers(0, 10**6, len(ids))}
    return {
        "orders": pa.table({"id": np.arange(ORDERS), "shop": random.integers(0, 1000, ORDERS)}),
        "lines": pa.table(lines),
    }
