"""Joins across catalogs from many clients, while a writer commits, nodes are killed and the catalog restarts."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq

from harness import wait_until
from harness.cluster import DISTRIBUTE
from harness.services.iceberg_rest import IcebergRest

CLIENTS, ROWS_PER_COMMIT = 12, 50
SQL = """SELECT count(*), max(number), (SELECT count(*) FROM lake.db.events)
         FROM lake.db.events JOIN holdfast.default.kinds USING (kind)"""


def test_every_answer_is_one_whole_snapshot_and_none_is_stale(new_cluster, tmp_path, services, history):
    (tmp_path / "tables/kinds").mkdir(parents=True)
    pq.write_table(pa.table({"kind": range(ROWS_PER_COMMIT)}), tmp_path / "tables/kinds/a.parquet")
    committed, answered, over = [], [], threading.Event()
    with IcebergRest(tmp_path / "rest") as server, ThreadPoolExecutor(CLIENTS) as pool:
        catalog = server.pyiceberg()
        catalog.create_namespace("db")
        table = catalog.create_table("db.events", pa.schema({"kind": pa.int64(), "number": pa.int64()}))
        settings = DISTRIBUTE | {"catalog": f"lake={server.url}"}
        cluster = new_cluster(tmp_path / "tables", **services, coordinator=settings).start(2, 3)
        client = cluster.client(history=history)

        def commit() -> None:
            number = len(committed) + 1
            table.append(pa.table({"kind": range(ROWS_PER_COMMIT), "number": [number] * ROWS_PER_COMMIT}))
            committed.append(number)

        def ask() -> None:
            while not over.is_set():
                known = committed[-1]
                ((joined, latest, scanned),) = client.query(SQL).rows
                assert latest >= known and joined == scanned == latest * ROWS_PER_COMMIT
                answered.append(latest)

        def replace_coordinator() -> None:
            cluster.coordinators[0].kill()
            cluster.add_coordinator()

        def replace_worker() -> None:
            cluster.workers[0].kill()
            cluster.add_worker()

        def restart_catalog() -> None:
            server.process.kill()
            server.start()

        commit()
        clients = [pool.submit(ask) for _ in range(CLIENTS)]
        try:
            for fault in [replace_worker, replace_coordinator, restart_catalog] * 2:
                commit()
                fault()
                commit()
                wait_until(lambda: answered.count(committed[-1]) >= CLIENTS or any(it.done() for it in clients))
        finally:
            over.set()
        for finished in clients:
            finished.result()
