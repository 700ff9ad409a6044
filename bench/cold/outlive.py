"""The largest query on one machine, where it outlives its workers several times over.

Capped links make it long, and need few cores. The workers have small disks, and the store serves few requests a second.
Besides the churn, the query loses its owner, and the store two of its three volume servers for a while.
Every setting is the default, but that the caches are off, as the query's scans stand for scans of different files.
"""

import contextlib
import json
import random
import shlex
import signal
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from harness import Cluster, Node, Oracle, paths, tpc
from harness.clients.history import ENDED
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.system.network import Network
from harness.system.wire import Connections

from .. import churn
from ..figures import publish, table
from ..options import Commands, Options, absolute, add_command, add_setting_options
from ..reclaimer import Reclaimer
from . import largest, measure, queries

# Under `large-fleet`, a worker goes this often.
SECONDS_PER_LOSS = 6
OUTAGE_SECONDS = 45


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "outlive", run)
    add = parser.add_argument
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--seed", type=int, help="of the faults; without it the run is calm")
    add("--query", default="largest:32")
    add("--workers", type=int, default=16)
    add("--lives", type=int, default=5, help="how many fleets the query must outlive")
    add("--mbit", type=int, default=20, help="each worker's link, each way")
    add("--disk", default="192m", help="each worker's")
    add("--store-requests", type=int, default=50, help="a second, for outputs and pages")
    add("--give-up", type=float, default=2400, metavar="SECONDS", help="a query that takes longer has failed")
    add("--scratch", type=Path, help="where the store keeps its 3 GB")
    add_setting_options(add)


@dataclass
class Outcome:
    state: str = "running"
    seconds: float = 0
    takeovers: int = 0
    had_outage: bool = False
    # The last that each coordinator counted, by its id.
    events: dict[str, Counter[str]] = field(default_factory=dict)

    def count(self, event: str) -> int:
        return sum(events[event] for events in self.events.values())


def run(options: Options) -> bool:
    """The largest query, scaled down, while its fleet is replaced five times and its store is slow. Needs root."""
    tables = tpc.tables("tpch", 1)
    expected = queries.largest_answer(options.query, Oracle(tables).expected(largest.WIDE))
    outcome = Outcome()
    options.out.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-bench-", dir=options.scratch)))
        network = stack.enter_context(Network(options.out / "logs"))
        s3 = stack.enter_context(S3(scratch, address=network.address))
        proxy = stack.enter_context(StoreProxy(options.out / "logs", s3.endpoint, address=network.address))
        url = s3.new_url()
        for name in ("lineitem", "orders"):
            proxy.mirror(s3.upload(tables / name, f"{url}/{name}"), tables / name)
        proxy.set(requests_per_s=options.store_requests)
        worker = {"cores": 1, "memory": "1GiB", "data_dir": scratch / "disk" / "data", "stash_memory": 0}
        cluster = Cluster(
            options.out,
            url,
            ledger=f"file://{scratch}/ledger",
            store=s3.new_url(),
            env=proxy.env,
            coordinator=dict(options.set),
            worker=worker | measure.NO_CACHES | dict(options.worker_set),
            binary=_with_own_disk(options.binary, scratch / "disk", options.disk),
            network=network,
        )
        stack.enter_context(cluster).start(coordinators=2, workers=0)

        def start_worker(role: str, slot: int) -> Node:
            node = cluster.add_worker()
            assert node.host
            node.host.cap_bandwidth(options.mbit)
            return node

        fleet = stack.enter_context(Reclaimer(start_worker, [("worker", slot) for slot in range(options.workers)]))
        cluster.wait_ready()
        query = cluster.client().submit(queries.text(options.query, 1))["id"]
        fleet.start = time.time()
        if options.seed is not None:
            _play_faults(options, fleet, cluster, query, s3, proxy, outcome)
        _watch(options, fleet, cluster, query, proxy, outcome)
        gone = sum(node.role == "worker" and not node.alive for node in cluster.nodes)
        if outcome.state == "complete":
            expected.check(cluster.client().result(query).rows)
    given_up = outcome.count("store_copy_lost")
    figures = {
        "seed": "calm" if options.seed is None else options.seed,
        "outcome": "right" if outcome.state == "complete" else outcome.state,
        "seconds": round(outcome.seconds),
        "workers gone": gone,
        "takeovers": outcome.takeovers,
        "outputs lost unsaved": outcome.count("output_lost") - given_up,
        "saved outputs given up": given_up,
        "rebuilds": outcome.count("rebuild_launched"),
        "restores": outcome.count("output_restored"),
    }
    met_all = gone >= options.lives * options.workers and outcome.takeovers > 0 and outcome.had_outage
    counts = met_all or options.seed is None or outcome.state != "complete"
    remarks = [] if counts else ["THE RUN DOES NOT COUNT: it ended before it had met every fault"]
    publish(options.out, [table(list(figures), [list(figures.values())]), *remarks], outcome.events)
    return outcome.state == "complete" and counts and given_up == 0


def _with_own_disk(binary: Path, mount: Path, size: str) -> Path:
    """A script that runs the binary with a file system of its own at `mount`."""
    mount.mkdir()
    inside = f'mount -t tmpfs -o size={size} tmpfs {shlex.quote(str(mount))} && exec "$0" "$@"'
    script = mount.with_name("with-own-disk")
    script.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {shlex.quote(inside)} {shlex.quote(str(binary))} "$@"\n')
    script.chmod(0o755)
    return script


def _play_faults(
    options: Options, fleet: Reclaimer, cluster: Cluster, query: str, s3: S3, proxy: StoreProxy, outcome: Outcome
) -> None:
    """The storm, the loss of the owner and the outage all come within the fleets that the query must outlive."""
    least = options.lives * options.workers * SECONDS_PER_LOSS
    draw = random.Random(options.seed)
    owner_at, outage_at = (draw.uniform(0.2, 0.8) * least for _ in range(2))
    volumes = draw.sample(s3.volumes, 2)
    span = churn.Span(options.workers, 0, options.give_up)
    fleet.play(churn.large_fleet_storm(span, random.Random(options.seed), within=least))

    def lose_owner() -> None:
        fleet.pause(owner_at)
        cluster.node(cluster.client().status(query)["owner"]).vanish()
        cluster.add_coordinator()

    def lose_volumes() -> None:
        fleet.pause(outage_at)
        # An outage that meets no read of a saved output would show nothing.
        reads = proxy.count("queued GET")
        while proxy.count("queued GET") < reads + options.store_requests:
            fleet.pause(0.1)
        for volume in volumes:
            volume.signal(signal.SIGSTOP)
        fleet.pause(OUTAGE_SECONDS)
        for volume in volumes:
            volume.signal(signal.SIGCONT)
        outcome.had_outage = True

    fleet.spawn(lose_owner)
    fleet.spawn(lose_volumes)


def _watch(
    options: Options, fleet: Reclaimer, cluster: Cluster, query: str, proxy: StoreProxy, outcome: Outcome
) -> None:
    """Until the query ends or is given up. Writes a line of progress each second."""
    client = cluster.client()
    with open(options.out / "progress.jsonl", "w", buffering=1) as progress:
        while outcome.state not in ENDED and outcome.seconds < options.give_up:
            time.sleep(1)
            status = client.status(query)
            outcome.state, outcome.seconds = status["state"], time.time() - fleet.start
            outcome.takeovers = status["stats"]["takeovers"]
            for node in cluster.coordinators:
                with contextlib.suppress(OSError):
                    outcome.events[node.id] = _events(node)
            events = sum(outcome.events.values(), Counter[str]())
            line = {"seconds": round(outcome.seconds), "stats": status["stats"] | {"workers": None}}
            print(json.dumps(line | {"events": events, "store": proxy.counters()}), file=progress)
    (options.out / "profile.json").write_text(json.dumps(client.profile(query).body))
    if outcome.state == "failed":
        outcome.state = status["error"]["code"]


def _events(coordinator: Node) -> Counter[str]:
    text = Connections().request("GET", coordinator.url, "/metrics", timeout=2).body.decode()
    lines = [line for line in text.splitlines() if line.startswith("holdfast_scheduler_events_total")]
    return Counter({line.split('"')[1]: int(float(line.split()[-1])) for line in lines})
