"""Polars in this process, with a thread for each of the fleet's cores. It always reads local files."""

import contextlib
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from harness.paths import python_package

from ..cores import Cores, pinned
from ..options import Options
from ..site import Site

VERSION = "2.2.0"


class Polars:
    def __init__(self, tables: Path, threads: int):
        sys.path.append(str(home()))
        os.environ["POLARS_MAX_THREADS"] = str(threads)
        import polars

        scans = {table.name: polars.scan_parquet(f"{table}/*.parquet") for table in tables.iterdir()}
        self._context = polars.SQLContext(scans)

    def query(self, sql: str) -> pa.Table:
        return self._context.execute(sql).collect(engine="streaming").to_arrow()

    def cpu_seconds(self) -> float:
        return time.process_time()


@contextlib.contextmanager
def start_polars(options: Options, site: Site) -> Iterator[Polars]:
    cpus = Cores(options.workers, options.worker_cores).fleet
    with pinned(cpus):
        yield Polars(site.folder, len(cpus))


def home() -> Path:
    return python_package(f"polars=={VERSION}")
