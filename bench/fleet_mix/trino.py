"""One machine's nodes of a Trino that retries tasks, and keeps its exchange in the fleet's store."""

import contextlib
import functools
import multiprocessing
import socket
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

import pyarrow as pa
from trino import exceptions

from harness import Oracle, wait_until
from harness.trino import server

from ..engines import trino
from ..fleet.layout import Layout
from ..fleet.machine import Machine
from ..fleet.processes import Process, Processes
from ..freight.queries import Query
from ..load import Sender

EXPORTS_AT_ONCE = 3
# Beyond `engines.trino`'s, for many queries at once from a store with latency. See journal/the-number-beside-trino.md.
TUNING: dict[str, dict[str, object]] = {
    "config": {
        # What a task reserves before it has run. More would leave cores idle while tasks wait for the store.
        "fault-tolerant-execution-task-memory": "256MB",
        "fault-tolerant-execution-task-runtime-memory-estimation-overhead": "128MB",
        "fault-tolerant-execution-coordinator-task-memory": "32MB",
        "memory.heap-headroom-per-node": "25%",
        "query.max-memory-per-node": "60%",
        # A thread waits for each read from the store, and by default there are only two for a core.
        "task.max-worker-threads": "8C",
        "task.concurrency": 4,
        "exchange.deduplication-buffer-size": "256MB",
        "query.min-expire-age": "30s",
    },
    # It need not list the tables that never change.
    "catalog/hive": {
        "hive.file-status-cache-tables": "bench.shipments,bench.invoices,bench.customers,bench.lanes",
        "hive.file-status-cache-expire-time": "2h",
    },
    "exchange-manager": {"exchange.source-concurrent-readers": 16},
}
COORDINATOR_TUNING = {"failure-detector.http-client.request-timeout": "3s"}


class TrinoProcess(Process):
    def notice(self, seconds: float) -> None:
        trino.give_notice(self.url)


class TrinoMachine(Machine):
    """The store is the one that `Machine` started. Trino's one coordinator runs beside Holdfast's stable one."""

    def __init__(self, layout: Layout, name: str) -> None:
        super().__init__(layout, name)
        self.processes = Processes(self.dir / "trino", self.env, TrinoProcess)
        self._coordinator = socket.gethostbyname(layout.coordinators[0]), layout.stable_port + 1
        self.query = functools.partial(trino.query, *self._coordinator)

    def up(self) -> None:
        if self.layout.coordinators[0] == self.name:
            self._start("stable", 0, self._coordinator[1])

    def start_node(self, role: str, slot: int, *more: str) -> Process:
        return self._start(role, slot, self._new_port())

    @contextlib.contextmanager
    def sender(self, workers: int) -> Iterator[Sender]:
        """Waits for the workers. Queries that are still running at the end are killed, to spare the next run."""

        def have_joined() -> bool:
            with contextlib.suppress(exceptions.Error, exceptions.HttpError):
                return len(self.query("SELECT * FROM system.runtime.nodes WHERE state = 'active'")) == workers + 1
            return False

        wait_until(have_joined, "Trino's workers", timeout=600, interval=1)
        trino.declare_tables(self.query, Oracle(self.kit / "tables"), self.layout.tables)
        # Python takes many seconds to parse an export's JSON, and would hold up the other queries' threads meanwhile.
        with ProcessPoolExecutor(EXPORTS_AT_ONCE, multiprocessing.get_context("spawn")) as pool:

            def send(query: Query, accepted: Callable[[], None]) -> pa.Table:
                if query.kind == "export":
                    return pool.submit(_export, *self._coordinator, query).result()
                return trino.sender(lambda it: self.query(it.sql))(query, accepted)

            yield send
            pool.shutdown(wait=False, cancel_futures=True)
            self._kill_queries()

    def _kill_queries(self) -> None:
        live = "SELECT query_id FROM system.runtime.queries WHERE \"end\" IS NULL AND query NOT LIKE '%system.runtime%'"
        for query_id in self.query(live).column(0).to_pylist():
            with contextlib.suppress(exceptions.TrinoQueryError):
                self.query(f"CALL system.runtime.kill_query('{query_id}', 'the run is over')")

    def _start(self, role: str, slot: int, port: int) -> Process:
        folder, coordinator = self.dir / "trino" / str(port), "{}:{}".format(*self._coordinator)
        places = (f"local://{self.dir}/trino/metastore", "s3://run/exchange")
        files = trino.settings(self._address, port, coordinator, self.env, *places)
        files["config"] |= {"node.bind-ip": self.layout.bind} | (COORDINATOR_TUNING if role == "stable" else {})
        for name, properties in [*TUNING.items(), *self.layout.trino_properties.items()]:
            files[name] = files.get(name, {}) | properties
        server.configure(folder, files)
        heap = self.layout.trino_heap
        command = ["env", "-C", folder, *server.command(f"-Xms{heap}", f"-Xmx{heap}", *trino.JVM)]
        return self.processes.start(role, slot, command, folder, f"http://{self._address}:{port}")


def _export(address: str, port: int, query: Query) -> pa.Table:
    """Runs in another process. An export reads no table that changes, so its snapshot does not matter."""
    return trino.sender(lambda it: trino.query(address, port, it.sql))(query, lambda: None)
