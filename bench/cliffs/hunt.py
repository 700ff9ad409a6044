"""Times each query at two sizes, here and in DuckDB on as many cores, and lists those that stand out.

Work is compared as CPU seconds, which a busy machine distorts least. How well it is spread shows in the *span*: the
sum, over the stages, of the CPU seconds that a task must take when the stage has all cores to itself.
"""

import contextlib
import re
import tempfile
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import duckdb

from harness import Cluster, Oracle, QueryFailed
from harness.answers.compare import WrongAnswer

from ..figures import publish, table
from ..options import Commands, Options, add_command, add_node_options
from .queries import queries
from .tables import tables

# A query counts if it takes this long. It is a cliff if it is so many times slower than in DuckDB, or if it grows
# this much faster than its data, which leaves room for the logarithm of a sort and for leaving the CPU's caches.
LEAST_SECONDS, SLOWER, STEEPER = 0.5, 3, 1.75


@dataclass
class Timing:
    wall: float = 0
    cpu: float = 0
    span: float = 0
    duckdb_wall: float = 0
    duckdb_cpu: float = 0
    fault: str = ""


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "cliffs", run)
    parser.add_argument("--count", type=int, default=288, help="of queries")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--match", default="", help="a regular expression for the names of the queries to run")
    parser.add_argument("--events", type=int, nargs=2, default=[2_000_000, 8_000_000], help="rows, at the two sizes")
    parser.add_argument("--patience", type=float, default=20, help="seconds, after which a query is given up")
    add_node_options(parser, workers=4)


def run(options: Options) -> bool:
    """Generated analysts' queries over skewed data with NULLs, against DuckDB."""
    chosen = {name: sql for name, sql in queries(options.count, options.seed).items() if re.search(options.match, name)}
    cores, worker = options.workers * options.worker_cores, {"cores": options.worker_cores}
    worker["memory"] = options.worker_memory
    timings: dict[str, list[Timing]] = {name: [] for name in chosen}
    for events in options.events:
        with (
            tempfile.TemporaryDirectory() as folder,
            Cluster(Path(folder), tables(events), binary=options.binary, worker=worker) as cluster,
        ):
            cluster.start(workers=options.workers)
            oracle = Oracle(tables(events), threads=cores)
            for name, sql in chosen.items():
                timings[name].append(timing := _measure(cluster, oracle, sql, cores, options.patience))
                print(f"{events} {name}: {timing.cpu:.2f} against {timing.duckdb_cpu:.2f} CPU seconds {timing.fault}")

    growth = options.events[1] / options.events[0]
    found = [(name, large, _verdicts(small, large, growth, cores)) for name, (small, large) in timings.items()]
    rows = [(name, it.wall, it.span, it.cpu, it.duckdb_wall, it.duckdb_cpu, why) for name, it, why in found if why]
    ours, theirs = (sum(getattr(it, figure) for _, it, _ in found) for figure in ("cpu", "duckdb_cpu"))
    report = [
        f"{len(chosen)} queries over {options.events[1]:,} events, on {cores} cores: {ours:.0f} CPU seconds, and "
        f"{theirs:.0f} in DuckDB. {len(rows)} stand out.",
        table(["query", "seconds", "span", "CPU", "DuckDB's seconds", "its CPU", "why"], rows),
    ]
    measurements = {name: {"sql": chosen[name], "sizes": list(map(asdict, its))} for name, its in timings.items()}
    publish(options.out, report, measurements)
    return not any(timing.fault for its in timings.values() for timing in its)


def _measure(cluster: Cluster, oracle: Oracle, sql: str, cores: int, patience: float) -> Timing:
    timing, client, is_judged = Timing(), cluster.client(patience=patience), False
    started, cpu = time.perf_counter(), time.process_time()
    with oracle.db.cursor() as cursor, contextlib.suppress(duckdb.InterruptException):
        (deadline := threading.Timer(patience, cursor.interrupt)).start()
        try:
            is_judged = cursor.sql(sql).fetchall() is not None
        finally:
            deadline.cancel()
    timing.duckdb_wall, timing.duckdb_cpu = time.perf_counter() - started, time.process_time() - cpu

    started, cpu, query = time.perf_counter(), _cpu_seconds(cluster), None
    try:
        query = client.submit(sql)["id"]
        result = client.result(query)
    except (QueryFailed, TimeoutError) as error:
        timing.fault = str(error)[:100]
    timing.wall, timing.cpu = time.perf_counter() - started, _cpu_seconds(cluster) - cpu
    if timing.fault:
        if query:
            client.cancel(query)
        return timing
    client.wait_ended(query)
    stages = client.profile(query).stages
    timing.span = sum(stage["metrics"]["cpu_us"] / 1e6 / min(max(stage["tasks"], 1), cores) for stage in stages)
    try:
        if is_judged:
            oracle.check(sql, result)
    except WrongAnswer as error:
        timing.fault = f"wrong: {error}"
    return timing


def _cpu_seconds(cluster: Cluster) -> float:
    return sum(node.cpu_seconds() for node in cluster.nodes)


def _verdicts(small: Timing, large: Timing, growth: float, cores: int) -> str:
    """DuckDB is given the benefit of spreading its work perfectly, unless its own clock says that it did better."""
    if fault := small.fault or large.fault:
        return fault
    seconds, theirs = max(large.span, large.cpu / cores), min(large.duckdb_cpu / cores, large.duckdb_wall)
    if seconds < LEAST_SECONDS:
        return ""
    slower, grew = seconds / theirs, large.cpu / max(small.cpu, 0.01)
    verdicts = {f"{slower:.1f}x slower": slower > SLOWER, f"grew {grew:.1f}x": grew > STEEPER * growth}
    return ", ".join(verdict for verdict, holds in verdicts.items() if holds)
