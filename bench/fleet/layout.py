"""Which machine does what. Every machine reads the same layout, and none controls another."""

import json
import os
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class Layout:
    """Machines are given by their names or addresses, and one may have several jobs."""

    client: str
    # It keeps the store's list of objects.
    names: str
    # Clients use the first, which is stable.
    coordinators: list[str]
    etcd: list[str]
    workers: list[str]
    # The folder that `fleet-kit` has filled.
    kit: str
    # Folders for the nodes' data, and for the results. Variables in them are expanded.
    dir: str
    out: str
    # The first of the 8,000 ports that each machine may use.
    port: int = 8000
    bind: str = "0.0.0.0"
    # The build to run, in the kit.
    binary: str = "holdfast"
    # How many copies of the tables the largest queries can read.
    copies: int = 500
    # They serve the store to the workers' machines, and keep its large objects. Without them, each machine does.
    stores: list[str] = field(default_factory=list)
    # For a few workers on each machine: each keeps to a core of its own, and the meter reads its metrics.
    core_each: bool = False
    # What the coordinators serve. Files can be added to the tables of s3://run/lake, which has no copies.
    tables: str = "s3://tables/t"
    # For `fleet-mix`: each of Trino's heaps, and properties to add to its files, such as {"config": {NAME: VALUE}}.
    trino_heap: str = "8G"
    trino_properties: dict[str, dict[str, object]] = field(default_factory=dict)
    coordinator_options: list[str] = field(default_factory=list)
    worker_options: list[str] = field(
        default_factory=lambda: ["--cores", "1", "--memory", "560MiB", "--cache-disk", "256MiB"]
    )

    @classmethod
    def read(cls, file: Path) -> Self:
        return cls(**json.loads(file.read_text()))

    def write(self, file: Path) -> None:
        file.write_text(json.dumps(asdict(self), indent=1))

    @property
    def results(self) -> Path:
        return Path(os.path.expandvars(self.out))

    @property
    def stable_port(self) -> int:
        return self.port + 10

    def store_of(self, machine: str) -> str:
        """The machine to which that one sends its requests to the store."""
        if not self.stores or machine in self.stores:
            return machine
        return self.stores[self.workers.index(machine) % len(self.stores)] if machine in self.workers else self.names
