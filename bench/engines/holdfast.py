"""Holdfast's nodes on this machine."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from harness import Client, Cluster, History, Node
from harness.cluster.security import Security
from harness.services.s3 import s3_env
from harness.system.process import free_port

from ..churn import pool_of
from ..cores import Cores
from ..directory import Directory
from ..load import Sender, holdfast_sender
from ..options import Options
from ..site import Site

PATIENCE_SECONDS = 3600
# Only the last rule fits the benchmarks' user and tables, so each table is tried against them all.
ACCESS_RULES = """
group = [{name = "analysts", users = ["ann"]}, {name = "finance", users = ["bob", "*@finance.example.org"]}]
rule = [
    {groups = ["finance"], schema = "ledger*", allow = ["read", "write"]},
    {schema = "ledger*", allow = []},
    {table = "drivers", allow = ["read"], hidden_columns = ["licence", "phone*"]},
    {groups = ["analysts"], allow = ["read"], hidden_columns = ["secret*"]},
]
"""


class Holdfast:
    def __init__(self, options: Options, cluster: Cluster):
        self.cluster = cluster
        self._admin, self._analyst = _protect(cluster) if options.secure else ({}, {})
        self.client = cluster.client(patience=PATIENCE_SECONDS, **self._analyst)
        self.reclaimable_coordinators = options.coordinators
        self._options = options
        self._cores = Cores(options.workers, options.worker_cores)
        self._coordinator_cpus = self._cores.fleet if options.fleet_cores_only else self._cores.spare
        cluster.settings["coordinator"].update(options.set)
        cluster.settings["worker"].update(options.worker_set, cores=options.worker_cores, memory=options.worker_memory)

    def start_stable_coordinator(self, port: int | None = None) -> None:
        self.cluster.add_coordinator(port=port, cpus=self._coordinator_cpus, stable=True)

    def start_node(self, role: str, slot: int) -> Node:
        if role == "coordinator":
            return self.cluster.add_coordinator(cpus=self._coordinator_cpus)
        # Firewalls between machines often let through only the lower ports.
        port = 0 if self.cluster.address.startswith("127.") else free_port()
        cpus = self._cores.of_worker(slot % self._options.workers)
        node = self.cluster.add_worker(port=port, cpus=cpus, pool=pool_of(slot))
        if self._options.mbit:
            node.host.cap_bandwidth(self._options.mbit)
        return node

    def wait_ready(self) -> None:
        self.cluster.wait_ready(**self._admin)

    @contextlib.contextmanager
    def sender(self, history: History) -> Iterator[Sender]:
        stable = self.cluster.urls()[: self._options.stable or None]
        with Directory(stable, discover=not self._options.front_door, **self._admin) as directory:
            client = Client(directory.urls, history=history, patience=PATIENCE_SECONDS, **self._analyst)
            yield holdfast_sender(client)

    def query(self, sql: str) -> pa.Table:
        return self.client.query(sql).table

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.cluster.nodes)

    def worker_cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.cluster.nodes if node.role == "worker")


def _protect(cluster: Cluster) -> tuple[dict, dict]:
    """Returns the options of an admin's client, and of one that the rules apply to."""
    security, rules = Security(cluster.folder / "security"), cluster.folder / "security" / "access.toml"
    rules.write_text(ACCESS_RULES)
    cluster.settings["coordinator"]["access"] = rules
    return security.protect(cluster), security.client_options("ann")


@contextlib.contextmanager
def open_holdfast(options: Options, site: Site) -> Iterator[Holdfast]:
    """On a ledger and a store that nothing has used."""
    ledger, store = site.etcd and site.etcd.new_url(), site.s3 and site.s3.new_url()
    # Without keys and an endpoint, a node would look for them at the cloud's own addresses.
    env = site.env or s3_env(f"http://127.0.0.1:{free_port()}")
    places = {"ledger": ledger, "store": store, "env": env, "network": site.network}
    with tempfile.TemporaryDirectory(dir=site.scratch) as folder:
        try:
            with Cluster(Path(folder), site.tables, binary=options.binary, **places) as cluster:
                fleet = Holdfast(options, cluster)
                for _ in range(options.stable):
                    fleet.start_stable_coordinator()
                yield fleet
        finally:
            shutil.copytree(Path(folder, "logs"), site.new_log_folder("holdfast"), dirs_exist_ok=True)
