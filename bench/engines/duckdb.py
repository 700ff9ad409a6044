"""DuckDB in this process, with a thread for each of the fleet's cores. It always reads local files."""

import contextlib
import time
from collections.abc import Iterator

import pyarrow as pa

from harness import Oracle

from ..cores import Cores, pinned
from ..options import Options
from ..site import Site


class DuckDb:
    def __init__(self, site: Site, threads: int):
        self._db = Oracle(site.folder, threads=threads).db
        self._db.execute("SET GLOBAL parquet_metadata_cache = true")

    def query(self, sql: str) -> pa.Table:
        with self._db.cursor() as cursor:
            return cursor.sql(sql).to_arrow_table()

    def execute(self, sql: str) -> None:
        self._db.execute(sql)

    def cpu_seconds(self) -> float:
        return time.process_time()

    def close(self) -> None:
        self._db.close()


@contextlib.contextmanager
def start_duckdb(options: Options, site: Site) -> Iterator[DuckDb]:
    cpus = Cores(options.workers, options.worker_cores).fleet
    with pinned(cpus), contextlib.closing(DuckDb(site, len(cpus))) as engine:
        yield engine
