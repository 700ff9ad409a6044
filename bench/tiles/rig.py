"""The cluster that tiles run on: three members of etcd, and a store and a REST catalog with a cloud's latency."""

import argparse
import contextlib
import os
import resource
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from pyiceberg.catalog import Catalog

from harness import Cluster, Node
from harness.services.etcd import Etcd, Member
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.system.process import cpu_seconds, memory_bytes
from harness.system.relay import Relay
from harness.tables.iceberg import rest_catalog

from ..control import etcd_requests, etcd_revision
from ..figures import percentile, publish, table
from ..options import Options, add_node_options, names
from . import viewers
from .clients import CUSTOMER_WEIGHTS, Tile
from .table import GrowingTable, Table
from .traffic import Traffic

Figures = dict[str, Any]


def add_rig_options(parser: argparse.ArgumentParser, *, protocols: str, patience: int, **nodes: int) -> None:
    add_node_options(parser, **nodes)
    add = parser.add_argument
    add("--protocols", type=names, default=protocols, help="trino, native or both")
    add("--patience", type=float, default=patience, help="seconds after which a client gives a tile up")
    add("--client-processes", type=int, default=4, help="each sends about 1,500 tiles a second at most")
    add("--store-ms", type=float, default=25, help="the store's median latency; its p99 is eight times that")
    add("--catalog-ms", type=float, default=50, help="the catalog's median latency; its p99 is four times that")
    add(
        "--etcd-ms",
        type=float,
        default=0,
        help="delays the replies of etcd by so much on average, three quarters at random",
    )
    add("--appends", type=int, default=0, help="the appends that the table has had before the load")
    add("--etcd-cores", type=int, default=0, help="etcd gets only so many cores, which nothing else uses")
    parser.set_defaults(viewers=False)


def add_viewers_option(parser: argparse.ArgumentParser) -> None:
    text = "each of the 600 customers is a user under a row filter, and coordinators have --reuse shared"
    parser.add_argument("--viewers", action="store_true", help=text)


@dataclass
class Rig:
    options: Options
    etcd: Etcd
    store: StoreProxy
    cluster: Cluster
    table: GrowingTable
    traffic: Traffic
    # The coordinators that clients talk to.
    doors: list[Node] = field(default_factory=list)

    def use_doors(self, doors: list[Node]) -> None:
        self.doors = doors
        self.traffic.send_to(door.url for door in doors)

    def throttle_store(self, share: float) -> None:
        self.store.set(median_ms=self.options.store_ms, p99_ms=8 * self.options.store_ms, throttle=share)

    def totals(self) -> dict[str, float]:
        """What has been spent so far. Every member of etcd must be running."""
        return {
            "coordinator ms": 1000
            * sum(node.cpu_seconds() for node in self.cluster.nodes if node.role == "coordinator"),
            "etcd ms": 1000 * sum(cpu_seconds(_pid(member)) for member in self.etcd.members),
            "worker ms": 1000 * sum(node.cpu_seconds() for node in self.cluster.workers),
            "etcd calls": etcd_requests(self.etcd),
            "etcd writes": etcd_revision(self.etcd),
        }

    def etcd_memory_bytes(self) -> int:
        """Of the member that has most."""
        return max(memory_bytes(_pid(member)) for member in self.etcd.members)

    def cost_of_each(self, tiles: list[Tile], before: dict[str, float]) -> Figures:
        """What was spent since `before`, for each tile that completed."""
        done = max(1, sum(not tile.error for tile in tiles))
        return {name: (total - before[name]) / done for name, total in self.totals().items()}

    def report(self, steps: dict[str, Figures], tiles: list[Tile], last_line: str) -> bool:
        """Checks the tiles, prints the figures, and returns whether every answer was right."""
        wrong = self.table.wrong_answers(tiles) + self.traffic.read_again(tiles)
        rows = [[name, *(figures[name] for figures in steps.values())] for name in next(iter(steps.values()))]
        publish(self.options.out, [*wrong[:5], table(["", *steps], rows), f"{last_line}; {len(wrong)} wrong"], steps)
        return not wrong


def summary(tiles: list[Tile]) -> Figures:
    span = max(tile.ended for tile in tiles) - min(tile.due for tile in tiles)
    return {
        "tiles": len(tiles),
        "done a second": round(sum(not tile.error for tile in tiles) / span),
        **{f"p{rank}": percentile((tile.seconds for tile in tiles), rank / 100) for rank in (50, 95, 99)},
        "p50 until accepted": percentile((tile.accepted - tile.due for tile in tiles if tile.id), 0.5),
        "repeated by the client": sum(tile.repeats > 0 for tile in tiles),
        "failed": sum(bool(tile.error) for tile in tiles),
        "errors": dict(Counter(tile.error for tile in tiles if tile.error)),
    }


@contextlib.contextmanager
def open_rig(options: Options) -> Iterator[Rig]:
    """Starts everything with the table `events`, warms the caches, and keeps appending."""
    with start_rig(options, lambda catalog: Table(catalog, options.appends), {}) as rig:
        rig.traffic.paced(100, 3, options.protocols)
        with rig.table:
            yield rig


@contextlib.contextmanager
def start_rig(options: Options, new_table: Callable[[Catalog], GrowingTable], env: dict[str, str]) -> Iterator[Rig]:
    """Nodes are not pinned to cores."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(Etcd(options.out / "etcd"))
        if options.etcd_cores:
            _set_apart(etcd, options.etcd_cores)
        s3 = stack.enter_context(S3(options.out / "s3"))
        store = stack.enter_context(StoreProxy(options.out / "store", s3.endpoint))
        catalog = stack.enter_context(StoreProxy(options.out / "catalog", s3.catalog_url))
        catalog.set(median_ms=options.catalog_ms, p99_ms=4 * options.catalog_ms)
        writer, url, login = rest_catalog(s3, allows_ddl=False)
        users, rules, admin = dict[str, Any](), dict[str, Any](), dict[str, Any]()
        if options.viewers:
            users["users"] = viewers.write_users(options.out, len(CUSTOMER_WEIGHTS))
            rules["access"], admin["token"] = viewers.write_rules(options.out), viewers.token_of(viewers.ADMIN)
            env = env | viewers.ENV
        cluster = Cluster(
            options.out,
            s3.new_url(),
            ledger=_delayed(etcd, options.etcd_ms, stack) if options.etcd_ms else etcd.url,
            store=s3.new_url(),
            env=store.env | login | env,
            coordinator={"catalog": f"lake={url.replace(s3.catalog_url, catalog.endpoint)}"}
            | users
            | rules
            | dict(options.set),
            worker={"cores": options.worker_cores, "memory": options.worker_memory, "cache_disk": "256MiB"}
            | users
            | dict(options.worker_set),
            binary=options.binary,
        )
        stack.enter_context(cluster)
        doors = [cluster.add_coordinator(stable=True) for _ in range(options.stable)]
        cluster.start(options.coordinators, options.workers, **admin)
        traffic = stack.enter_context(Traffic(options.client_processes, options.patience, options.viewers))
        rig = Rig(options, etcd, store, cluster, new_table(writer), traffic)
        rig.throttle_store(0)
        rig.use_doors(doors or cluster.coordinators)
        yield rig


def _delayed(etcd: Etcd, mean_ms: float, stack: contextlib.ExitStack) -> str:
    """The URL of a ledger whose replies are late, and unevenly so."""
    relays = [stack.enter_context(Relay(member.endpoint)) for member in etcd.members]
    for relay in relays:
        relay.delay, relay.jitter = mean_ms / 4000, 3 * mean_ms / 4000
    return "etcd://" + ",".join(relay.endpoint for relay in relays)


def _set_apart(etcd: Etcd, count: int) -> None:
    """Pins etcd to the first cores, and this process, with all that it starts from now on, to the others."""
    cores = sorted(os.sched_getaffinity(0))
    for member in etcd.members:
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, cores[:count]))]
        subprocess.run([*command, str(_pid(member))], check=True, capture_output=True)
    os.sched_setaffinity(0, cores[count:])


def _pid(member: Member) -> int:
    assert member.process
    return member.process.pid
