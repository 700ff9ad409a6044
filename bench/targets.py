"""A command for each narrow question about a calm fleet: small queries, a burst, skew, exports, the cost of safety."""

import functools
import itertools
import math
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa

from harness import History, Oracle, tpc
from harness.clients.client import rows_of
from harness.paths import DATA, build_once
from harness.system.process import memory_bytes

from . import engines, load
from .cores import Cores
from .figures import percentile, publish, spread, table
from .freight import tables
from .freight.answers import Answer, Checker
from .freight.queries import Query, Templates
from .mix import add_data_options, warm_up
from .options import Commands, Options, add_calm_fleet_options, add_command, changed, names, with_settings
from .site import open_site

# Each named figure's value in each run.
Figures = dict[str, list[float]]


def add_commands(commands: Commands) -> None:
    def add(name: str, run: Callable, *, scale: float, workers: int = 8, coordinators: int = 1, store: str = "folder"):
        parser = add_command(commands, name, run)
        parser.add_argument("--runs", type=int, default=3, help="each on a fresh fleet")
        add_data_options(parser, scale)
        add_calm_fleet_options(parser, ledger="etcd", store=store, workers=workers, coordinators=coordinators)
        if run in (run_small, run_burst):
            through = (
                "read the tables as Iceberg's, through Apache's REST catalog or, in a bucket, SeaweedFS's with OAuth"
            )
            parser.add_argument("--rest-catalog", action="store_true", help=through)
        return parser.add_argument

    add_to_small = add("small", run_small, scale=1.5)
    add_to_small("--peers", type=names, default="duckdb", help=f"any of {engines.PEERS}")
    add_to_small("--peer-warm-seconds", type=float, default=0, help="of other tiles first, for a peer's JIT compiler")
    add("burst", run_burst, scale=1.5, workers=12, coordinators=2)("--queries", type=int, default=1200, help="in 10 s")
    add("skew", run_skew, scale=10)
    add("export", run_export, scale=1)
    add("network", run_network, scale=1, workers=4)("--mbits", type=names, default="200,1000,5000,0", help="0: no cap")
    add("calm-cost", run_calm_cost, scale=6, store="cloud")(
        "--durability", type=names, default="restart,adaptive", help="the first is the yardstick"
    )


def run_small(options: Options) -> bool:
    """A dashboard tile over one week, 200 times in a row with other parameters, from submit to last page."""
    folder, templates = tables.tables(options.scale, options.data_seed), Templates(1, 1)
    stride = len(templates.by_kind["dashboard"])
    queries = [templates.query("dashboard", stride * n) for n in range(250)]
    figures, answers = defaultdict(list), []
    with open_site(options, folder) as site:
        for name in ["holdfast", *options.peers] * options.runs:
            with engines.start(name, options, site) as engine:
                send = engine.query
                if name == "holdfast":
                    send = lambda sql: engine.client.query(sql, query_class="dashboard").table  # noqa: E731
                else:
                    others = (templates.query("dashboard", stride * n) for n in itertools.count(len(queries)))
                    load.practise(engine.query, others, options.peer_warm_seconds)
                timed = [_timed(send, query.sql) for query in queries]
            answers += [Answer.keep(query, answer) for query, (_, answer) in zip(queries, timed, strict=True)]
            for label, share in (("p95", 0.95), ("median", 0.5)):
                figures[f"{name} {label}, ms"].append(1000 * percentile((s for s, _ in timed[50:]), share))
    return publish_figures(options, figures, Checker(folder).faults(answers))


def run_burst(options: Options) -> bool:
    """The hourly dashboard refresh: first alone, then while long queries keep every worker busy."""
    folder = tables.tables(options.scale, options.data_seed)
    figures, answers, history = defaultdict(list), [], History()
    with open_site(options, folder) as site:
        for seed in range(1, options.runs + 1):
            templates = Templates(seed, options.rounds)
            planned = load.arrivals(templates, {"dashboard": options.queries}, 10, seed)
            with engines.start("holdfast", options, site) as fleet, fleet.sender(history) as send:
                warm_up(send, changed(options, warm_seconds=0), rate=0)
                # Or the burst that comes first would fill the caches for the second, and flatter the ratio.
                _burst(load.arrivals(Templates(0, 1), {"dashboard": options.queries}, 10, 0), send, [], answers)
                for label, neighbours in (("alone", 0), ("beside long queries", 2)):
                    cpu_before = fleet.cpu_seconds()
                    outcomes = _burst(planned, send, [templates.query("long", n) for n in range(neighbours)], answers)
                    seconds = [outcome.seconds for outcome in outcomes]
                    figures[f"{label}: unfinished"].append(sum(map(math.isinf, seconds)))
                    figures[f"{label}: CPU, s"].append(fleet.cpu_seconds() - cpu_before)
                    figures[f"{label}: median, s"].append(percentile(seconds, 0.5))
                    figures[f"{label}: p95, s"].append(percentile(seconds, 0.95))
            figures["p95 beside / alone"].append(percentile(seconds, 0.95) / figures["alone: p95, s"][-1])
    figures["refusals in all"] = [sum(exchange.code == 429 for exchange in history.exchanges)]
    return publish_figures(options, figures, Checker(folder).faults(answers) + history.violations())


def _burst(
    planned: list[load.Arrival], send: load.Sender, neighbours: list[Query], answers: list
) -> list[load.Outcome]:
    over = threading.Event()

    def repeat(query: Query) -> None:
        while not over.is_set():
            answers.append(Answer.keep(query, send(query, lambda: None)))

    threads = [threading.Thread(target=repeat, args=(query,), daemon=True) for query in neighbours]
    for thread in threads:
        thread.start()
    outcomes, its_answers = load.play(planned, send, start=time.time() + 1, grace=120)
    over.set()
    for thread in threads:
        thread.join()
    answers += its_answers
    return outcomes


def run_skew(options: Options) -> bool:
    """A join too large to broadcast, on even keys and on keys of which one holds 30% of the rows."""
    folder = build_once(
        DATA / f"skew-{options.scale:g}-seed{options.data_seed}", functools.partial(_skew_tables, options)
    )
    sql = "SELECT band, count(*), sum(amount * weight) FROM facts JOIN accounts ON {}_key = id GROUP BY band"
    oracle, figures = Oracle(folder, threads=16), defaultdict(list)
    with open_site(options, folder) as site:
        for _ in range(options.runs):
            with engines.start("holdfast", options, site) as fleet:
                # Otherwise whichever join went first would pay for the cold caches.
                for keys in ("even", "hot"):
                    fleet.query(sql.format(keys))
                for keys in ("even", "hot", "even", "hot"):
                    seconds, answer = _timed(fleet.query, sql.format(keys))
                    oracle.check(sql.format(keys), rows_of(answer))
                    figures[f"{keys} keys, s"].append(seconds)
    figures["hot / even"] = [
        hot / even for hot, even in zip(figures["hot keys, s"], figures["even keys, s"], strict=True)
    ]
    return publish_figures(options, figures, [])


def _skew_tables(options: Options, folder: Path) -> None:
    db, rows = tables.connect(options.scale, options.data_seed), tables.shipment_count(options.scale)
    db.execute("RESET threads")
    accounts = rows // 4
    facts = f"""
        SELECT below(n, 1, {accounts})::BIGINT AS even_key, if(chance(n, 2) < 0.3, 7, even_key) AS hot_key,
            below(n, 3, 10000)::BIGINT AS amount"""
    for name, count, columns in (
        ("facts", rows, facts),
        ("accounts", accounts, "SELECT n AS id, below(n, 4, 50) AS band, below(n, 5, 100) AS weight"),
    ):
        for part in range(32):
            bounds = {"start": count * part // 32, "stop": count * (part + 1) // 32}
            tables.write(db, f"{columns} FROM range($start, $stop) t(n)", bounds, folder / name / f"{part}.parquet")


def run_export(options: Options) -> bool:
    """Every shipment, 10 million at scale 1, read by one client as Arrow pages: as it lies, and sorted."""
    folder = tables.tables(options.scale, options.data_seed)
    sql = "SELECT shipment_id, customer_id, lane_id, ship_date, status, weight_kg, charge, reference FROM shipments"
    queries = [Query("export", "unsorted", sql), Query("export", "sorted", f"{sql} ORDER BY charge, shipment_id")]
    figures, answers = defaultdict(list), []
    with open_site(options, folder) as site:
        for query in queries * options.runs:
            with engines.start("holdfast", options, site) as fleet:
                fleet.query("SELECT count(*) FROM shipments")
                coordinator = fleet.cluster.coordinators[0].pid
                before = memory_bytes(coordinator)
                seconds, answer = _timed(load.holdfast_sender(fleet.client), query, lambda: None)
                growth = memory_bytes(coordinator, "VmHWM") - before
            figures[f"{query.template}: exported, MiB"].append(answer.nbytes / 2**20)
            figures[f"{query.template}: coordinator grew, MiB"].append(growth / 2**20)
            figures[f"{query.template}: million rows a second"].append(len(answer) / seconds / 1e6)
            answers.append(Answer.keep(query, answer))
    return publish_figures(options, figures, Checker(folder).faults(answers))


def run_network(options: Options) -> bool:
    """The ad hoc and long queries between hosts with capped links, under each setting of --compression."""
    folder, templates = tables.tables(options.scale, options.data_seed), Templates(1, 0)
    queries = [*(templates.query("adhoc", n) for n in range(4)), templates.query("long", 0)]
    figures, answers = defaultdict(list), []
    with open_site(options, folder, hosts=True) as site:
        for _, mbit, when in itertools.product(range(options.runs), options.mbits, ("never", "always", "auto")):
            settings = changed(options, mbit=int(mbit), worker_set=[*options.worker_set, ("compression", when)])
            with engines.start("holdfast", settings, site) as fleet:
                timed = [_timed(fleet.query, query.sql) for query in queries]
                sent = sum(worker.metric("fetched_bytes_total") for worker in fleet.cluster.workers)
                figures[f"{mbit} Mbit/s, {when}: s"].append(sum(seconds for seconds, _ in timed))
                figures[f"{mbit} Mbit/s, {when}: CPU, s"].append(fleet.worker_cpu_seconds())
                figures[f"{mbit} Mbit/s, {when}: MB sent"].append(sent / 1e6)
            answers += [Answer.keep(query, answer) for query, (_, answer) in zip(queries, timed, strict=True)]
    return publish_figures(options, figures, Checker(folder).faults(answers))


def run_calm_cost(options: Options) -> bool:
    """What each durability setting costs when nothing fails: on TPC-H SF10, and on a long query."""
    long_query = Templates(1, options.rounds).query("long", 0)
    workloads = {
        "TPC-H": (tpc.tables("tpch", 10), list(tpc.queries("tpch").values())),
        "long query": (tables.tables(options.scale, options.data_seed), [long_query.sql]),
    }
    figures = defaultdict(list)
    for label, (folder, queries) in workloads.items():
        oracle = Oracle(folder, threads=16)
        with open_site(options, folder) as site:
            for durability in options.durability * options.runs:
                written = site.store_requests().get("bytes_written", 0)
                with engines.start("holdfast", with_settings(options, durability=durability), site) as fleet:
                    timed = [_timed(fleet.query, sql) for sql in queries]
                for sql, (_, answer) in zip(queries, timed, strict=True):
                    oracle.check(sql, rows_of(answer))
                written = site.store_requests().get("bytes_written", 0) - written
                figures[f"{label}, {durability}: MB to the store"].append(written / 1e6)
                figures[f"{label}, {durability}: s"].append(sum(seconds for seconds, _ in timed))
        yardstick = statistics.median(figures[f"{label}, {options.durability[0]}: s"])
        for durability in options.durability[1:]:
            ratios = [seconds / yardstick for seconds in figures[f"{label}, {durability}: s"]]
            figures[f"{label}, {durability} / {options.durability[0]}"] = ratios
    return publish_figures(options, figures, [])


def _timed(send: Callable[..., pa.Table], *arguments: object) -> tuple[float, pa.Table]:
    started = time.perf_counter()
    answer = send(*arguments)
    return time.perf_counter() - started, answer


def publish_figures(options: Options, figures: Figures, faults: list[str]) -> bool:
    fleet = Cores(options.workers, options.worker_cores).describe()
    report = [
        f"{fleet}; scale {options.scale:g}; ledger: {options.ledger}, store: {options.store}",
        table(["figure", f"median (range) of {options.runs} runs"], ([k, spread(v, 3)] for k, v in figures.items())),
        *faults[:5],
        f"NO FIGURE COUNTS: {len(faults)} wrong answers or broken promises" if faults else "every answer was right",
    ]
    publish(options.out, report, figures)
    return not faults
