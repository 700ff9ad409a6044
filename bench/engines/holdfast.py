"""A fleet of Holdfast nodes on this machine."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa

from harness import Cluster, Node

from ..cores import Cores
from ..options import Options
from ..site import Site


class Holdfast:
    """Each worker has a slot, which stands for a machine: its replacement gets the same cores."""

    def __init__(self, options: Options, cluster: Cluster):
        self.cluster = cluster
        self.client = cluster.client(patience=1800)
        self._cores = Cores(options.workers, options.worker_cores)
        self._coordinator_cpus = self._cores.fleet if getattr(options, "fleet_cores_only", False) else self._cores.spare
        cluster.settings["coordinator"].update(options.set)
        cluster.settings["worker"].update(options.worker_set, cores=options.worker_cores, memory=options.worker_memory)

    def add_coordinator(self, **settings: Any) -> Node:
        return self.cluster.add_coordinator(cpus=self._coordinator_cpus, **settings)

    def add_worker(self, slot: int, **settings: Any) -> Node:
        return self.cluster.add_worker(cpus=self._cores.of_worker(slot), **settings)

    def query(self, sql: str) -> pa.Table:
        return self.client.query(sql).table

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.cluster.nodes)


@contextlib.contextmanager
def empty_fleet(options: Options, site: Site) -> Iterator[Holdfast]:
    """With a ledger and a store that nothing has used, and no node yet."""
    store = site.s3 and site.s3.new_url()
    with tempfile.TemporaryDirectory(dir=site.scratch) as folder:
        ledger = site.etcd and site.etcd.new_url()
        places = {"ledger": ledger, "store": store, "env": site.env, "network": site.network}
        try:
            with Cluster(Path(folder), site.tables, binary=options.binary, **places) as cluster:
                yield Holdfast(options, cluster)
        finally:
            shutil.copytree(Path(folder, "logs"), site.new_log_folder("holdfast"))


@contextlib.contextmanager
def start_holdfast(options: Options, site: Site) -> Iterator[Holdfast]:
    with empty_fleet(options, site) as fleet:
        for _ in range(options.coordinators):
            fleet.add_coordinator()
        for slot in range(options.workers):
            fleet.add_worker(slot)
        fleet.cluster.wait_ready()
        yield fleet
