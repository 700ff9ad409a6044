"""Engines take turns at each query, on the same cores and with their caches of data off."""

import contextlib
import datetime
import math
import statistics
import time
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field

from harness.answers.compare import Expected, Run

from .. import engines
from ..cold.tables import LAYOUTS
from ..cores import Cores
from ..engines.chdb import ChDb
from ..engines.duckdb import DuckDb
from ..figures import publish, table
from ..options import Commands, Options, absolute, add_calm_fleet_options, add_command, changed, names
from ..site import Site, open_site
from . import web_log, workloads
from .workloads import Query

# Below this, a ratio to a peer says more about fixed costs than about the query.
NOTABLE_CPU_SECONDS = 0.1
# Engines free memory after they have answered, and that counts as their CPU.
SETTLING_SECONDS = 0.05


@dataclass
class Timings:
    """The runs of one query by one engine. A fault ends them."""

    all_seconds: list[float] = field(default_factory=list)
    all_cpu: list[float] = field(default_factory=list)
    fault: str = ""

    @property
    def seconds(self) -> float:
        return statistics.median(self.all_seconds)

    @property
    def cpu(self) -> float:
        return statistics.median(self.all_cpu)


# By query, and then by engine.
Results = dict[str, dict[str, Timings]]


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "race", run)
    parser.add_argument("workload", choices=workloads.WORKLOADS)
    parser.add_argument("--match", default="", help="a regular expression for the names of the queries to run")
    parser.add_argument("--file", type=absolute, help="other queries over the workload's tables")
    parser.add_argument("--runs", type=int, default=3, help="of each query by each engine")
    parser.add_argument("--peers", type=names, default="", help=f"any of {','.join(engines.PEERS)}")
    parser.add_argument("--baseline", type=absolute, help="another build of Holdfast to compare with")
    parser.add_argument("--rows", type=int, default=web_log.ROWS, help="of the web log")
    parser.add_argument("--scale", type=float, default=10, help="of TPC-H or TPC-DS")
    parser.add_argument("--layout", choices=LAYOUTS, default="random", help="of TPC-H or TPC-DS")
    parser.add_argument("--rest-catalog", action="store_true", help="the same files as Iceberg tables")
    add_calm_fleet_options(parser, ledger="folder", store="folder", workers=3)
    # To be fair to a peer with no coordinator, ours gets no cores beyond the workers'.
    parser.set_defaults(worker_cores=4, worker_memory="6GiB", fleet_cores_only=True)


def run(options: Options) -> bool:
    """The time and CPU of each query, beside other engines or another build."""
    if not (queries := workloads.queries(options)):
        raise SystemExit(f"no query's name matches {options.match!r}")
    folder, cores = workloads.tables(options), Cores(options.workers, options.worker_cores)
    expected = {name: workloads.expected(folder, query, len(cores.fleet)) for name, query in queries.items()}
    results: Results = {}
    with open_site(options, folder) as site, contextlib.ExitStack() as stack:
        contestants = _start(stack, options, site)
        for name, query in queries.items():
            results[name] = its = {label: Timings() for label in contestants}
            for _ in range(options.runs):
                for label, engine in contestants.items():
                    if not its[label].fault:
                        _run_once(label, engine, query, expected[name], its[label])
    title = f"{folder.name}, caches off, {cores.describe()}; medians of {options.runs}"
    raw = {name: {label: asdict(one) for label, one in its.items()} for name, its in results.items()}
    publish(options.out, [title, *_report(results, list(contestants))], raw)
    return not any(its["holdfast"].fault for its in results.values())


def _start(stack: contextlib.ExitStack, options: Options, site: Site) -> dict[str, engines.Engine]:
    options = changed(options, worker_set=[("cache_memory", "1MiB"), ("cache_disk", "0"), *options.worker_set])
    started = {"holdfast": stack.enter_context(engines.start("holdfast", options, site))}
    if options.baseline:
        older = changed(options, binary=options.baseline)
        started["baseline"] = stack.enter_context(engines.start("holdfast", older, site))
    for name in options.peers:
        started[name] = peer = stack.enter_context(engines.start(name, options, site))
        if isinstance(peer, DuckDb):
            peer.execute("SET GLOBAL enable_external_file_cache = false")
        elif isinstance(peer, ChDb):
            # A few of its join orders would take minutes, and all of the machine's memory.
            peer.execute("SET max_execution_time = 20, max_memory_usage = 10000000000")
    return started


def _run_once(label: str, engine: engines.Engine, query: Query, expected: Expected, timings: Timings) -> None:
    cpu_before, started = engine.cpu_seconds(), time.perf_counter()
    try:
        try:
            answer = engine.query(query.worded_for(label))
        finally:
            timings.all_seconds.append(time.perf_counter() - started)
            time.sleep(SETTLING_SECONDS)
            timings.all_cpu.append(engine.cpu_seconds() - cpu_before)
        rows = engines.rows_from(engine, answer)
        if label in engines.PEERS:
            Expected([Run(_untyped(run.rows), run.take) for run in expected.runs]).check(_untyped(rows))
        else:
            expected.check(rows)
    except Exception as fault:
        timings.fault = " ".join(f"{type(fault).__name__}: {fault}".split())[:300]


def _untyped(rows: Sequence[tuple]) -> list[tuple]:
    """Removes the differences that come from a peer's types: text as bytes, a day as its midnight, and UTC."""

    def plain(value: object) -> object:
        if isinstance(value, datetime.datetime):
            return value.replace(tzinfo=None) - (value.utcoffset() or datetime.timedelta())
        if isinstance(value, datetime.date):
            return datetime.datetime.combine(value, datetime.time())
        return value.decode() if isinstance(value, bytes) else value

    return [tuple(map(plain, row)) for row in rows]


def _report(results: Results, labels: list[str]) -> list[str]:
    """Each query's figures, the faults, the CPU again in one line, the ratios, and last the totals."""
    rows = ([name, *(f"{one.seconds:.2f}; {one.cpu:.2f}" for one in its.values())] for name, its in results.items())
    lines = [
        f"{name}, {label}: {one.fault}" for name, its in results.items() for label, one in its.items() if one.fault
    ]
    ours = {name: its["holdfast"] for name, its in results.items()}
    lines.append("CPU s: " + " ".join(f"{name}={one.cpu:.2f}" for name, one in ours.items()))
    lines += [_ratios(results, label, [label]) for label in labels[1:]]
    if len(peers := [label for label in labels if label in engines.PEERS]) > 1:
        lines.append(_ratios(results, "each query's best peer", peers))
    if faults := sum(bool(one.fault) for one in ours.values()):
        lines.append(f"NO FIGURE COUNTS: {faults} queries failed or were wrong")
    else:
        seconds, cpu = sum(one.seconds for one in ours.values()), sum(one.cpu for one in ours.values())
        lines.append(f"total of {len(ours)} queries: {seconds:.2f} s, {cpu:.2f} CPU s")
    return [table(["seconds; CPU seconds", *labels], rows), "\n".join(lines)]


def _ratios(results: Results, title: str, rivals: list[str]) -> str:
    """Compares Holdfast with the best of `rivals` at each query that one of them answered rightly."""
    seconds, cpu = {}, {}
    for name, its in results.items():
        if (right := [its[label] for label in rivals if not its[label].fault]) and not its["holdfast"].fault:
            seconds[name] = its["holdfast"].seconds, min(one.seconds for one in right)
            cpu[name] = its["holdfast"].cpu, min(one.cpu for one in right)

    def ratio(pairs: dict[str, tuple[float, float]]) -> float:
        return sum(ours for ours, _ in pairs.values()) / (sum(theirs for _, theirs in pairs.values()) or math.nan)

    notable = [(ours / theirs, name) for name, (ours, theirs) in cpu.items() if theirs > NOTABLE_CPU_SECONDS]
    worst = "; the worst by CPU is {1}, {0:.1f}x".format(*max(notable)) if notable else ""
    return f"holdfast / {title}, on {len(cpu)} queries: time {ratio(seconds):.2f}x, CPU {ratio(cpu):.2f}x{worst}"
