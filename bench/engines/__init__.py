"""Holdfast and its peers behind one small interface, each on the same cores and the same files."""

import contextlib
import functools
from collections.abc import Iterator
from contextlib import AbstractContextManager
from decimal import Decimal
from typing import Protocol

import pyarrow as pa

from harness import History, Node
from harness.answers.compare import Rounded
from harness.clients.client import rows_of
from harness.trino import server as trino_server

from ..load import Sender
from ..options import Options
from ..site import Site
from . import chdb, polars, spark, trino
from .duckdb import start_duckdb
from .holdfast import Holdfast, open_holdfast

FLEETS = {
    "holdfast": open_holdfast,
    "trino": trino.open_trino,
    "trino-fte": functools.partial(trino.open_trino, retries=True),
}
# These start and stop as a whole, so they can be timed but not put under churn.
WHOLES = {"duckdb": start_duckdb, "chdb": chdb.start_chdb, "polars": polars.start_polars, "spark": spark.start_spark}
PEERS = [name for name in FLEETS | WHOLES if name != "holdfast"]


class Engine(Protocol):
    def query(self, sql: str) -> pa.Table:
        """From submit to last page."""

    def cpu_seconds(self) -> float:
        """Of all its processes so far."""


class Fleet(Engine, Protocol):
    """An engine whose nodes the caller starts, and may take away. Only its stable coordinators run at first."""

    reclaimable_coordinators: int

    def start_node(self, role: str, slot: int) -> Node:
        """A worker runs on its slot's cores."""

    def wait_ready(self) -> None: ...

    def sender(self, history: History) -> AbstractContextManager[Sender]: ...

    def worker_cpu_seconds(self) -> float: ...


def install(peers: list[str]) -> None:
    """Ahead of time, because the registries are out of reach from within a closed network."""
    for peer in set(peers) - {"duckdb"}:
        {"chdb": chdb, "polars": polars, "spark": spark}.get(peer, trino_server).home()


def slots(fleet: Fleet, options: Options) -> list[tuple[str, int]]:
    counts = {"coordinator": fleet.reclaimable_coordinators, "worker": options.workers}
    return [(role, slot) for role, count in counts.items() for slot in range(count)]


@contextlib.contextmanager
def start(name: str, options: Options, site: Site) -> Iterator[Engine]:
    with (FLEETS | WHOLES)[name](options, site) as engine:
        if name in FLEETS:
            for slot in slots(engine, options):
                engine.start_node(*slot)
            engine.wait_ready()
        yield engine


def rows_from(engine: Engine, table: pa.Table) -> list[tuple]:
    """Trino and Spark round the quotients of decimals, as their dialects say. Holdfast gets no such allowance."""
    if isinstance(engine, Holdfast):
        return rows_of(table)
    return [tuple(Rounded(value) if isinstance(value, Decimal) else value for value in row) for row in rows_of(table)]
