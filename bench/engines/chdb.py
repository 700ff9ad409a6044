"""ClickHouse in this process, with a thread for each of the fleet's cores. It always reads local files."""

import contextlib
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from harness.paths import CACHE, build_once

from ..cores import Cores, pinned
from ..options import Options
from ..site import Site

VERSION, CORE_VERSION = "4.6.0", "26.12.0"
# Outer joins as in SQL, and no memory of which rows passed an earlier run's filters, or of how many there were.
SETTINGS = {
    "join_use_nulls": 1,
    "use_query_condition_cache": 0,
    "use_cache_for_count_from_files": 0,
    "session_timezone": "'UTC'",
}


class ChDb:
    def __init__(self, tables: Path, threads: int):
        sys.path.append(str(home()))
        from chdb.session import Session

        self._session = Session()
        for name, value in (SETTINGS | {"max_threads": threads, "max_parsing_threads": threads}).items():
            self._session.query(f"SET {name} = {value}")
        for table in tables.iterdir():
            self._session.query(f"CREATE TABLE {table.name} ENGINE = File(Parquet, '{table}/*.parquet')")

    def query(self, sql: str) -> pa.Table:
        # Without the suffix, these functions work on bytes.
        return self._session.query(re.sub(r"\b(length|lower|upper)\(", r"\1UTF8(", sql), "ArrowTable")

    def execute(self, sql: str) -> None:
        self._session.query(sql)

    def cpu_seconds(self) -> float:
        return time.process_time()

    def close(self) -> None:
        self._session.close()


@contextlib.contextmanager
def start_chdb(options: Options, site: Site) -> Iterator[ChDb]:
    cpus = Cores(options.workers, options.worker_cores).fleet
    with pinned(cpus), contextlib.closing(ChDb(site.folder, len(cpus))) as engine:
        yield engine


def home() -> Path:
    def build(folder: Path) -> None:
        install = ["pip", "install", "--quiet", "--disable-pip-version-check", "--root-user-action=ignore", "--no-deps"]
        packages = [f"chdb=={VERSION}", f"chdb-core=={CORE_VERSION}"]
        subprocess.run([sys.executable, "-m", *install, "--target", folder, *packages], check=True)

    return build_once(CACHE / f"chdb-{VERSION}", build)
