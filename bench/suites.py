"""The yardstick: TPC-H or TPC-DS, one query at a time, beside other engines or other builds on the same cores."""

import statistics
import time
from collections import defaultdict
from dataclasses import asdict, dataclass, field

from harness import Oracle, tpc
from harness.answers.compare import Expected
from harness.system.process import memory_bytes

from . import engines
from .cold.tables import LAYOUTS, Tables
from .cores import Cores
from .engines.holdfast import Holdfast
from .figures import publish, spread, table
from .options import Commands, Options, absolute, add_calm_fleet_options, add_command, changed, names
from .site import open_site

# Below this, a ratio to DuckDB says more about fixed costs than about the query.
NOTABLE_SECONDS = 0.5


@dataclass
class Pass:
    """Every query once. A query that failed or was wrong is in `faults` too."""

    seconds: dict[str, float] = field(default_factory=dict)
    faults: dict[str, str] = field(default_factory=dict)
    cpu_seconds: float = 0
    peak_worker_bytes: int = 0

    @property
    def total(self) -> float:
        return sum(self.seconds.values())


def add_commands(commands: Commands) -> None:
    for suite in tpc.QUERY_NAMES:
        parser = add_command(commands, suite, run_suite)
        # To be fair to a peer with no coordinator, ours gets no cores beyond the workers'.
        parser.set_defaults(suite=suite, fleet_cores_only=True)
        parser.add_argument("--scale", type=float, default=10, help="the scale factor")
        parser.add_argument("--queries", type=names, help="only these, such as q01,q09")
        parser.add_argument("--runs", type=int, default=3, help="how often each engine is started, in turn")
        parser.add_argument("--passes", type=int, default=2, help="passes over the queries after each start")
        parser.add_argument("--peers", type=names, default="duckdb", help=f"any of {','.join(engines.PEERS)}")
        parser.add_argument("--baseline", type=absolute, help="another build of Holdfast to compare with")
        parser.set_defaults(layout=None)
        if suite == "tpch":
            parser.add_argument("--layout", choices=LAYOUTS, help="rows as a lake has them, and the caches off")
        add_calm_fleet_options(parser, ledger="folder", store="folder")


def run_suite(options: Options) -> bool:
    """The suite's queries one at a time, beside DuckDB on the same cores."""
    if options.layout:
        tables = Tables(options.scale, options.layout).on_this_machine()
        options = changed(options, worker_set=[("cache_memory", "1MiB"), ("cache_disk", "0"), *options.worker_set])
    else:
        tables = tpc.tables(options.suite, options.scale)
    queries = {name: sql for name, sql in tpc.queries(options.suite).items() if name in (options.queries or [name])}
    oracle = Oracle(tables, threads=len(Cores(options.workers, options.worker_cores).fleet))
    expected = {name: oracle.expected(sql) for name, sql in queries.items()}
    oracle.db.close()
    contestants = {"holdfast": ("holdfast", options)} | {peer: (peer, options) for peer in options.peers}
    if options.baseline:
        contestants["baseline"] = ("holdfast", changed(options, binary=options.baseline))
    runs: dict[str, list[list[Pass]]] = defaultdict(list)
    with open_site(options, tables) as site:
        for run in range(options.runs):
            for label, (kind, its_options) in contestants.items():
                with engines.start(kind, its_options, site) as engine:
                    passes = [_one_pass(engine, queries, expected) for _ in range(options.passes)]
                runs[label].append(passes)
                print(f"run {run + 1}, {label}:", ", then ".join(f"{one.total:.2f} s" for one in passes))
    raw = {label: [[asdict(one) for one in passes] for passes in its] for label, its in runs.items()}
    publish(options.out, _report(options, runs), raw)
    return not _faults(runs["holdfast"])


def _one_pass(engine: engines.Engine, queries: dict[str, str], expected: dict[str, Expected]) -> Pass:
    result = Pass()
    for name, sql in queries.items():
        cpu_before, started = engine.cpu_seconds(), time.perf_counter()
        try:
            try:
                answer = engine.query(sql)
            finally:
                result.seconds[name] = time.perf_counter() - started
                result.cpu_seconds += engine.cpu_seconds() - cpu_before
            expected[name].check(engines.rows_from(engine, answer))
        except Exception as fault:
            result.faults[name] = f"{type(fault).__name__}: {fault}"
            print(name, result.faults[name][:600])
    if isinstance(engine, Holdfast):
        result.peak_worker_bytes = max((memory_bytes(node.pid, "VmHWM") for node in engine.cluster.workers), default=0)
    return result


def _faults(runs: list[list[Pass]]) -> list[str]:
    return sorted({name for passes in runs for one in passes for name in one.faults})


def _report(options: Options, runs: dict[str, list[list[Pass]]]) -> list[str]:
    """Holdfast counts from its start. A peer is given its best pass after each start."""

    def counted(label: str) -> list[Pass]:
        is_peer = label in engines.PEERS
        return [min(passes, key=lambda one: one.total) if is_peer else passes[0] for passes in runs[label]]

    medians = {
        name: {label: statistics.median(one.seconds[name] for one in counted(label)) for label in runs}
        for name in runs["holdfast"][0][0].seconds
    }
    totals = [
        [
            label,
            spread([passes[0].total for passes in its]),
            spread([passes[-1].total for passes in its]),
            spread([one.cpu_seconds for one in counted(label)], 1),
            " ".join(_faults(its)) or "none",
        ]
        for label, its in runs.items()
    ]
    ours = statistics.median(one.total for one in counted("holdfast"))
    peak = max(one.peak_worker_bytes for passes in runs["holdfast"] for one in passes)
    verdict = [f"largest worker: {peak / 2**30:.2f} GiB resident, with a limit of {options.worker_memory}"]
    for label in list(runs)[1:]:
        ratio = ours / statistics.median(one.total for one in counted(label))
        notable = {
            name: its["holdfast"] / its[label] for name, its in medians.items() if its["holdfast"] >= NOTABLE_SECONDS
        }
        worst = max(notable, key=notable.get, default=None)
        verdict.append(
            f"holdfast / {label}: {ratio:.2f}x" + (f"; worst {worst}, {notable[worst]:.1f}x" if worst else "")
        )
    faults = _faults(runs["holdfast"])
    verdict.append(
        f"NO FIGURE COUNTS: {len(faults)} queries failed or were wrong" if faults else f"total: {ours:.2f} s"
    )
    return [
        table(["seconds", *runs], ([name, *its.values()] for name, its in medians.items())),
        f"{options.suite} SF{options.scale:g}{f', {options.layout}, caches off' if options.layout else ''}, "
        f"{Cores(options.workers, options.worker_cores).describe()}; "
        f"ledger: {options.ledger}, store: {options.store}{', secure' * options.secure}; "
        f"median (range) of {options.runs} runs",
        table(["engine", "first pass, s", "last pass, s", "CPU, s", "failed or wrong"], totals),
        "\n".join(verdict),
    ]
