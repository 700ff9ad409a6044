"""A cluster started node by node, and the faults that one node can suffer."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from .. import paths
from ..clients.client import Client
from ..system.network import Host, Network
from ..system.process import Process, cpu_seconds, free_port, wait_until
from ..system.wire import Connections

# Settings under which even a few megabytes are split, shuffled and partitioned like a large table.
DISTRIBUTE = {"split_bytes": "256KiB", "partition_bytes": "256KiB", "broadcast_bytes": "16KiB", "single_task_bytes": 0}
# For a test that stops a query within one stage. If the machine is slow enough, the next would otherwise start.
NO_OVERLAP = {"overlap_after_ms": 3_600_000}


def flags(settings: Mapping[str, Any]) -> list[str]:
    """`{"split_bytes": 9, "stable": True}` becomes `--split-bytes 9 --stable`. A list repeats its flag, and
    None and False are left out."""
    words = []
    for name, values in settings.items():
        for value in values if isinstance(values, list) else [values]:
            if value is not None and value is not False:
                words += [f"--{name.replace('_', '-')}"] + ([] if value is True else [str(value)])
    return words


class Node:
    """One process. Like the machine it stands for, it never comes back once it is gone."""

    def __init__(self, id: str, url: str, role: str, process: Process, data_dir: Path | None, host: Host | None):
        self.id, self.url, self.role = id, url, role
        self.process, self.data_dir, self.host = process, data_dir, host
        self.pid = process.pid
        self.vanished = False
        self._cpu_seconds = 0.0

    def __repr__(self) -> str:
        return f"<{self.id} at {self.url}>"

    @property
    def alive(self) -> bool:
        return self.process.alive and not self.vanished

    def notice(self, seconds: float, *, token: str | None = None) -> None:
        """Only tells the node. See `reclaim`."""
        response = Connections(token).request("POST", self.url, "/v1/notice", {"seconds": seconds})
        assert response.status < 300, response.body

    def reclaim(self, seconds: float) -> threading.Timer:
        """Gives notice, and kills the node at the deadline."""
        self.notice(seconds)
        deadline = threading.Timer(seconds, self.kill)
        deadline.daemon = True
        deadline.start()
        return deadline

    def metric(self, name: str) -> float:
        """From /metrics, without the prefix `holdfast_<role>_`, and with any labels. 0 if it is not there."""
        return float(self._metrics().get(f"holdfast_{self.role}_{name}", 0))

    def pages_served(self) -> int:
        """By a coordinator, to clients."""
        return int(self._metrics()["holdfast_pages_served_total"])

    def store_hedges(self) -> int:
        """The extra copies that a coordinator has sent of late requests."""
        return int(self._metrics()["holdfast_store_hedges_total"])

    def events(self, name: str) -> float:
        """How often a coordinator's scheduler has met this event."""
        return float(self._metrics()[f'holdfast_scheduler_events_total{{event="{name}"}}'])

    def kill(self) -> None:
        """Its connections are reset, so its peers learn at once."""
        self.cpu_seconds()
        self.process.kill()
        self._lose_disk()

    def vanish(self) -> None:
        """It goes silent with its connections open, and its disk is gone."""
        self.vanished = True
        self.freeze()
        if self.host:
            self.host.unplug()
            self.kill()
        self._lose_disk()

    def freeze(self) -> None:
        self.process.signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self.process.signal(signal.SIGCONT)

    def cpu_seconds(self) -> float:
        """After its death, the last value seen."""
        with contextlib.suppress(OSError):
            self._cpu_seconds = max(self._cpu_seconds, cpu_seconds(self.pid))
        return self._cpu_seconds

    def _metrics(self) -> dict[str, str]:
        lines = Connections().request("GET", self.url, "/metrics").body.decode().splitlines()
        return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))

    def _lose_disk(self) -> None:
        if self.data_dir:
            shutil.rmtree(self.data_dir, ignore_errors=True)


def ready_line(log: Path) -> dict | None:
    for line in log.read_text(errors="replace").splitlines():
        with contextlib.suppress(ValueError):
            if (ready := json.loads(line)).keys() >= {"id", "url"}:
                return ready
    return None


class Cluster:
    """The ledger and the store are folders under `folder` unless URLs are given. Logs are in `folder`/logs.

    `coordinator` and `worker` hold the settings of every node of that role. With a `network`, each node gets a host of
    its own there. `join` names coordinators on other machines. Each warehouse is begun with `holdfast init` before the
    first coordinator that has it starts, unless `init` is false.
    """

    def __init__(
        self,
        folder: Path,
        tables: Path | str | None,
        *,
        ledger: str | None = None,
        store: str | None = None,
        env: Mapping[str, str] | None = None,
        worker_env: Mapping[str, str] | None = None,
        coordinator: Mapping[str, Any] | None = None,
        worker: Mapping[str, Any] | None = None,
        binary: Path = paths.BINARY,
        network: Network | None = None,
        address: str = "127.0.0.1",
        join: Iterable[str] = (),
        init: bool = True,
    ):
        self.folder, self.binary, self.network, self.address = folder, binary, network, address
        self.env = {"coordinator": env, "worker": worker_env or env}
        self.join = list(join)
        self.ledger = ledger or f"file://{folder}/ledger"
        self.store = store or f"file://{folder}/store"
        beyond_loopback = network is not None or not address.startswith("127.")
        shared = {"store": self.store, "allow_unauthenticated": beyond_loopback}
        self.settings = {
            "coordinator": {**shared, "ledger": self.ledger, "tables": tables, **(coordinator or {})},
            "worker": {**shared, "cores": 2, "memory": "2GiB", **(worker or {})},
        }
        self.nodes: list[Node] = []
        self._processes: list[Process] = []
        self._numbers = itertools.count()
        self.init = init
        self._warehouses: set[str] = set()
        self._beginning = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()

    @property
    def coordinators(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "coordinator" and node.alive]

    @property
    def workers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "worker" and node.alive]

    def node(self, node_id: str) -> Node:
        return next(node for node in self.nodes if node.id == node_id)

    def urls(self) -> list[str]:
        return self.join + [node.url for node in self.coordinators]

    def engine_version(self, **client_options: Any) -> int:
        return self.client(**client_options).nodes()[self.coordinators[0].id]["engine_version"]

    def client(self, **options: Any) -> Client:
        return Client(self.urls, **options)

    def start(self, coordinators: int = 1, workers: int = 3, **client_options: Any) -> Self:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: self.add_coordinator(), range(coordinators)))
            list(pool.map(lambda _: self.add_worker(), range(workers)))
        self.wait_ready(**client_options)
        return self

    def add_coordinator(self, *, port: int | None = None, cpus: Iterable[int] | None = None, **settings: Any) -> Node:
        """Pass the port of a dead coordinator to be found by workers that knew only that one."""
        return self._add("coordinator", port or free_port(), cpus, settings)

    def add_worker(self, *, port: int = 0, cpus: Iterable[int] | None = None, **settings: Any) -> Node:
        return self._add("worker", port, cpus, {"join": ",".join(self.urls()), **settings})

    def adopt(self, **options: bool) -> Self:
        """Runs `holdfast adopt` on the ledger and the store. If that fails, the `RuntimeError` has its message."""
        command = [str(self.binary), "adopt", *flags({"ledger": self.ledger, "store": self.store, **options})]
        env = {**os.environ, **(self.env["coordinator"] or {})}
        if (done := subprocess.run(command, env=env, capture_output=True, text=True)).returncode:
            raise RuntimeError(done.stderr)
        return self

    def wait_ready(self, **client_options: Any) -> None:
        """Until every coordinator counts every live node as active."""
        for url in self.urls():
            client = Client([url], **client_options)

            def sees_all(client: Client = client) -> bool:
                active = {id for id, node in client.nodes().items() if node["state"] == "active"}
                return all(node.id in active for node in self.nodes if node.alive)

            wait_until(sees_all, f"{url} to see every node")

    def wait_until_gone(self, node: Node) -> None:
        """Until every other coordinator has given the node up."""
        for url in set(self.urls()) - {node.url}:
            client = Client([url])
            wait_until(lambda c=client: c.nodes().get(node.id, {"state": "gone"})["state"] == "gone", f"{node} to go")

    def _begin_warehouses(self, program: list[str], catalogs: list[str]) -> None:
        urls = {url for catalog in catalogs for url in re.findall("=(warehouse:[^;]+)", catalog)}
        env = {**os.environ, **(self.env["coordinator"] or {})}
        with self._beginning:
            for url in urls - self._warehouses:
                done = subprocess.run([*program, "init", url], env=env, capture_output=True, text=True, check=False)
                # Upgrade tests and benchmarks also run earlier releases, which need no such command.
                assert done.returncode == 0 or "unrecognized subcommand" in done.stderr, done.stderr
                self._warehouses.add(url)

    def _add(self, role: str, port: int, cpus: Iterable[int] | None, settings: dict[str, Any]) -> Node:
        name = f"{role}-{next(self._numbers)}"
        host = self.network.add_host() if self.network else None
        data_dir = self.folder / name if role == "worker" else None
        listen = f"{host.address if host else self.address}:{port}"
        settings = {"listen": listen, "data_dir": data_dir, **self.settings[role], **settings}
        program = [*(host.enter if host else []), str(self.binary)]
        command = [*program, role, *flags(settings)]
        if self.init:
            self._begin_warehouses(program, flags({"catalog": settings.get("catalog")}))
        log = self.folder / "logs" / f"{name}.log"
        log.unlink(missing_ok=True)
        process = Process(command, log, env=self.env[role], cpus=cpus)
        self._processes.append(process)
        ready = process.wait_for(lambda: ready_line(log), f"the {role} was ready")
        node = Node(ready["id"], ready["url"], role, process, settings["data_dir"], host)
        self.nodes.append(node)
        return node
