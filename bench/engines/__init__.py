"""Holdfast and its peers behind one small interface, each on the same cores and the same files."""

from contextlib import AbstractContextManager
from typing import Protocol

import pyarrow as pa

from ..options import Options
from ..site import Site
from .duckdb import start_duckdb
from .holdfast import start_holdfast

STARTERS = {"holdfast": start_holdfast, "duckdb": start_duckdb}
PEERS = [name for name in STARTERS if name != "holdfast"]


class Engine(Protocol):
    def query(self, sql: str) -> pa.Table:
        """From submit to last page."""

    def cpu_seconds(self) -> float:
        """Of all its processes so far."""


def start(name: str, options: Options, site: Site) -> AbstractContextManager[Engine]:
    return STARTERS[name](options, site)
