"""A thousand worker processes on one machine: what each costs when idle, and a storm among them under load."""

import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import History, Node
from harness.system.process import memory_bytes

from . import churn, engines, load
from .control import etcd_requests
from .figures import percentile, publish, table
from .freight import tables
from .freight.answers import Answer, Checker
from .freight.queries import Templates
from .mix import add_data_options, warm_up
from .options import Commands, Options, add_command, add_node_options, add_service_options, with_settings
from .plots import plot_timeline
from .reclaimer import Reclaimer
from .record import Meter, Record
from .site import Site, open_site


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "crowd", run_crowd)
    parser.add_argument("--duration", type=float, default=120, help="seconds of load, once calm and once in the storm")
    parser.add_argument("--grace", type=float, default=60, help="seconds after that until a query counts as unfinished")
    parser.add_argument("--rate", type=float, default=3, help="queries a second")
    parser.set_defaults(warm_seconds=0)
    add_data_options(parser, scale=1)
    add_node_options(parser, workers=1000, coordinators=0, stable=3)
    add_service_options(parser, ledger="etcd", store="s3")
    parser.set_defaults(worker_cores=1, worker_memory="512MiB")

    parser = add_command(commands, "crowd-shuffle", run_shuffle)
    parser.add_argument("--runs", type=int, default=3)
    add_data_options(parser, scale=1)
    add_node_options(parser, workers=2500, coordinators=0, stable=1)
    add_service_options(parser)
    parser.set_defaults(worker_cores=1, worker_memory="512MiB")


def run_shuffle(options: Options) -> bool:
    """The long query in thousands of tiny tasks, on thousands of workers that share this machine's cores."""
    folder, query = tables.tables(options.scale, options.data_seed), Templates(1, options.rounds).query("long", 0)
    options, rows, answers = with_settings(options, partition_bytes="512KiB"), [], []
    with open_site(options, folder) as site, engines.FLEETS["holdfast"](options, site) as fleet:
        _start_all(fleet, options)
        fleet.wait_ready()
        for _ in range(options.runs):
            cpu, started = fleet.worker_cpu_seconds(), time.perf_counter()
            result = fleet.client.query(query.sql)
            seconds, cpu = time.perf_counter() - started, fleet.worker_cpu_seconds() - cpu
            stats = fleet.client.wait_ended(result.id)["stats"]
            rows.append([seconds, round(cpu), stats["cpu_ms"] // 1000, stats["tasks"], stats["tasks_rerun"]])
            answers.append(Answer.keep(query, result.table))
    faults = Checker(folder).faults(answers)
    report = [
        f"{options.workers} workers on {len(os.sched_getaffinity(0))} cores",
        table(["seconds", "workers' CPU seconds", "of which in tasks", "tasks", "run again"], rows),
        *faults,
        f"{len(answers)} answers checked, {len(faults)} wrong",
    ]
    publish(options.out, report, rows)
    return not faults


def run_crowd(options: Options) -> bool:
    """1,000 workers, sharing this machine's cores, when idle, under load, and with 12% of them given notice."""
    folder, history = tables.tables(options.scale, options.data_seed), History()
    counts = load.mixed_counts(options.rate, options.duration)
    planned = load.arrivals(Templates(1, options.rounds), counts, options.duration, 1)
    latencies, answers, costs = [], [], []
    with open_site(options, folder) as site, engines.FLEETS["holdfast"](options, site) as fleet:
        started, waits = _start_all(fleet, options)
        fleet.wait_ready()
        footprints = _footprints(fleet, "idle")
        with _costs(fleet, site, "idle", costs):
            time.sleep(5)
        reclaimer = Reclaimer(lambda *slot: started.pop(slot, None) or fleet.start_node(*slot), list(started))
        with reclaimer, fleet.sender(history) as send:
            with _costs(fleet, site, "warm-up", costs):
                warm_up(send, options, options.rate)
            for profile in ("calm", "storm"):
                reclaimer.start = time.time()
                reclaimer.play(churn.schedule(profile, churn.Span(options.workers, 0, options.duration), 1))
                with _costs(fleet, site, profile, costs), _meter(reclaimer, site) as meter:
                    outcomes, its_answers = load.play(planned, send, start=reclaimer.start, grace=options.grace)
                    time.sleep(max(reclaimer.start + options.duration - time.time(), 0))
                answers += its_answers
                latencies += _latencies(profile, outcomes)
                footprints += _footprints(fleet, f"after {profile}")
                record = Record("holdfast", profile, 1, options.duration, outcomes, [], reclaimer.played)
                record.readings.append(meter.readings)
                plot_timeline(record, options.out / f"{profile}.png")
            believed = fleet.client.nodes()
            noticed = {fault["node"] for fault in reclaimer.played}
            healthy = [node for node in fleet.cluster.workers if node.id not in noticed]
            doubted = sum(believed.get(node.id, {}).get("state") != "active" for node in healthy)
    faults = Checker(folder).faults(answers) + history.violations()
    report = [
        f"{options.workers} workers and {options.stable} coordinators on {len(os.sched_getaffinity(0))} cores",
        table(["largest of", "when", "resident MiB", "private MiB", "threads", "sockets"], footprints),
        table(list(costs[0]), (row.values() for row in costs)),
        table(["class", "churn", "queries", "completed", "p50", "p95"], latencies),
        f"ready in {percentile(waits, 0.5):.3f} s (slowest {max(waits):.3f} s); {len(noticed)} got notice; "
        f"{doubted} of the others were not counted as active at the end",
        *faults[:5],
        f"{len(answers)} answers checked, {len(faults)} wrong answers or broken promises",
    ]
    publish(options.out, report, {"footprints": footprints, "costs": costs, "latencies": latencies})
    return not faults


@contextlib.contextmanager
def _costs(fleet: engines.Holdfast, site: Site, when: str, rows: list[dict]) -> Iterator[None]:
    """Adds a row to `rows`: what was used each second, and how often each coordinator doubted a worker."""
    coordinators = fleet.cluster.coordinators

    def used() -> dict[str, float]:
        workers = fleet.worker_cpu_seconds()
        cores = {"workers' cores": workers, "coordinators' cores": fleet.cpu_seconds() - workers}
        return cores | {"etcd requests a second": etcd_requests(site.etcd) if site.etcd else 0}

    def events() -> dict[str, float]:
        names = {
            "suspected": "worker_suspected",
            "declared dead": "worker_declared_dead",
            "rebuilds": "rebuild_launched",
        }
        return {label: sum(node.events(name) for node in coordinators) for label, name in names.items()}

    used_before, events_before, started = used(), events(), time.perf_counter()
    yield
    seconds = time.perf_counter() - started
    rates = {name: (value - used_before[name]) / seconds for name, value in used().items()}
    counts = {name: int(value - events_before[name]) for name, value in events().items()}
    rows.append({"when": when, "seconds": seconds} | rates | counts)
    print(rows[-1], flush=True)


def _meter(reclaimer: Reclaimer, site: Site) -> Meter:
    def totals() -> dict[str, int]:
        loopback = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
        return {"network_bytes": int(loopback.partition(":")[2].split()[0])} | site.store_requests()

    return Meter(reclaimer.start, lambda: {"workers": reclaimer.workers_up()}, totals)


def _start_all(fleet: engines.Holdfast, options: Options) -> tuple[dict[tuple[str, int], Node], list[float]]:
    """Also returns how long each took from its start until it listened."""
    waits = []

    def start(slot: tuple[str, int]) -> Node:
        began = time.perf_counter()
        node = fleet.start_node(*slot)
        waits.append(time.perf_counter() - began)
        return node

    slots = engines.slots(fleet, options)
    with ThreadPoolExecutor(4) as pool:
        return dict(zip(slots, pool.map(start, slots), strict=True)), waits


def _footprints(fleet: engines.Holdfast, when: str) -> list[list]:
    def footprint(node: Node) -> tuple[int, ...]:
        files = Path(f"/proc/{node.pid}/fd").iterdir()
        memory = (memory_bytes(node.pid, field) // 2**20 for field in ("VmRSS", "RssAnon"))
        return *memory, len(os.listdir(f"/proc/{node.pid}/task")), sum(file.is_socket() for file in files)

    roles = {"workers": fleet.cluster.workers, "coordinators": fleet.cluster.coordinators}
    return [[role, when, *map(max, zip(*map(footprint, nodes), strict=True))] for role, nodes in roles.items()]


def _latencies(profile: str, outcomes: list[load.Outcome]) -> list[list]:
    classes = {kind: [outcome.seconds for outcome in outcomes if outcome.kind == kind] for kind in load.SHARES}
    return [
        [kind, profile, len(its), sum(s < float("inf") for s in its), percentile(its, 0.5), percentile(its, 0.95)]
        for kind, its in classes.items()
    ]
