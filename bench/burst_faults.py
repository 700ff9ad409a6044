"""The hourly burst of dashboards, with three faults at its peak."""

import contextlib
import math
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from harness import History
from harness.cluster.illness import crawling

from . import engines, load
from .figures import percentile, publish, spread, table
from .freight import tables
from .freight.answers import Checker
from .freight.queries import Templates
from .mix import add_data_options, warm_up
from .options import Commands, Options, absolute, add_command, add_node_options, add_service_options, changed, names
from .site import Site, open_site

SECONDS = 10


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "burst-faults", run_burst_faults)
    add = parser.add_argument
    add("--builds", type=names, default="", help="NAME=PATH of other builds, to run in turn with --binary")
    add("--runs", type=int, default=3, help="each on a fresh fleet")
    add("--queries", type=int, default=1200, help=f"in {SECONDS} s")
    add_data_options(parser, scale=1.5)
    add_node_options(parser, workers=12, coordinators=2, stable=1)
    add_service_options(parser, ledger="etcd")
    parser.set_defaults(front_door=True)


def run_burst_faults(options: Options) -> bool:
    """A burst through the front door, calm and then while a worker and a coordinator vanish and a worker crawls."""
    folder, history, answers = tables.tables(options.scale, options.data_seed), History(), []
    builds = {"holdfast": options.binary} | dict(text.split("=", 1) for text in options.builds)
    figures = defaultdict(lambda: defaultdict(list))
    with open_site(options, folder) as site:
        for seed in range(1, options.runs + 1):
            for name, binary in builds.items():
                calm, hit = _bursts(changed(options, binary=absolute(binary)), site, seed, history, answers)
                p95 = percentile(calm, 0.95)
                for label, value in {
                    "calm p95, ms": 1000 * p95,
                    "p95 with faults, ms": 1000 * percentile(hit, 0.95),
                    "ratio": percentile(hit, 0.95) / p95,
                    "p99 with faults, ms": 1000 * percentile(hit, 0.99),
                    "slowest, ms": 1000 * max(hit),
                    "over 1.5x the calm p95": sum(seconds > 1.5 * p95 for seconds in hit),
                    "over 1 s": sum(seconds > 1 for seconds in hit),
                    "unfinished": sum(map(math.isinf, calm + hit)),
                }.items():
                    figures[label][name].append(value)
    faults = Checker(folder).faults(answers) + history.violations()
    rows = [[label, *map(spread, by_build.values())] for label, by_build in figures.items()]
    publish(options.out, [table(["", *builds], rows), *faults, f"{len(faults)} wrong answers"], figures)
    return not faults


def _bursts(options: Options, site: Site, seed: int, history: History, answers: list) -> tuple[list, list]:
    """The seconds of each query, calm and with the faults."""
    with engines.start("holdfast", options, site) as fleet, fleet.sender(history) as send:

        def burst(seed: int, start: float) -> list[float]:
            planned = load.arrivals(Templates(seed, options.rounds), {"dashboard": options.queries}, SECONDS, seed)
            outcomes, its_answers = load.play(planned, send, start=start, grace=120)
            answers.extend(its_answers)
            return [outcome.seconds for outcome in outcomes]

        warm_up(send, changed(options, warm_seconds=0), rate=0)
        # Or the calm burst would fill the caches for the other, and flatter the ratio.
        burst(0, time.time() + 1)
        calm = burst(seed, time.time() + 1)
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as illness:
            hit = pool.submit(burst, seed, time.time() + 1)
            time.sleep(1 + SECONDS / 2)
            lost, slow = fleet.cluster.workers[:2]
            lost.vanish()
            fleet.cluster.coordinators[-1].vanish()
            illness.enter_context(crawling(slow))
            return calm, hit.result()
