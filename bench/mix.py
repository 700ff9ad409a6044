"""The main job, on one machine: the same mixed load on a calm fleet and under churn."""

import contextlib
import math
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import History, paths

from . import churn, engines, load
from .cascade import play_cascade
from .cold.measure import NO_CACHES
from .cores import Cores, pinned
from .freight import tables, writer
from .freight.answers import Checker
from .freight.queries import Templates
from .options import (
    Commands,
    Options,
    absolute,
    add_command,
    add_node_options,
    add_service_options,
    changed,
    names,
    with_settings,
)
from .reclaimer import Reclaimer
from .record import Meter, Record, network_bytes
from .report import report
from .site import Site, open_site

STORM_MBIT = 1000
# A multiple of 100, so that each class has exactly its share.
TRIAL_QUERIES = 200


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "mix", run_mix)
    add = parser.add_argument
    add("--profiles", type=names, default="calm,harsh", help=f"any of {','.join(churn.PROFILES)}")
    add("--seeds", type=names, default="1,2,3", help="of the arrivals, the parameters and the faults")
    add("--durability", type=names, default="", help="settings to run under churn beside the default")
    add("--builds", type=names, default="", help="NAME=PATH of other builds, to run in turn with --binary")
    add("--peers", type=names, default="", help="trino, trino-fte or both")
    add(
        "--peer-warm-seconds", type=float, default=60, help="of every template in turn first, for a peer's JIT compiler"
    )
    add("--mbit", type=int, help=f"each worker's bandwidth; {STORM_MBIT} if one of the profiles is storm")
    add(
        "--layout",
        choices=list(tables.ID_FACTORS),
        default="lake",
        help="ordered is by the join key as well as by date",
    )
    add("--caches", action="store_true", help="leave the workers' caches on, so that few bytes come from the store")
    add_load_options(parser)
    add_node_options(parser, coordinators=2, stable=1)
    add_service_options(parser, ledger="etcd", store="cloud")


def add_data_options(parser, scale: float = 3) -> None:
    parser.add_argument("--scale", type=float, default=scale, help="1 is 10 million shipments, in 0.7 GB")
    parser.add_argument("--data-seed", type=int, default=1, help="of the tables")
    parser.add_argument("--rounds", type=int, default=1, help="hashing per row in long queries, to make them longer")


def add_load_options(parser) -> None:
    add_data_options(parser)
    add = parser.add_argument
    add("--duration", type=float, default=300, help="seconds in which queries arrive")
    add("--warm-seconds", type=float, default=45, help="of the same load, unmeasured and calm, before that")
    add("--grace", type=float, default=300, help="seconds after that until a query counts as never finished")
    add("--busy", type=float, default=0.6, help="the share of a calm fleet's cores that the load should use")
    add("--rate", type=float, help="queries a second, in place of measuring what --busy takes")
    add("--front-door", action="store_true", help="clients use only the stable coordinators")


def live_files(options: Options, layout: str = "ordered") -> list[Path]:
    count = math.ceil(options.duration / writer.INTERVAL_SECONDS)
    return tables.live_events(options.scale, options.data_seed, count, layout)


def run_mix(options: Options) -> bool:
    """Dashboards, ad hoc, long and export queries, calm and under churn. Needs root, for network namespaces."""
    base = tables.tables(options.scale, options.data_seed, options.layout)
    checker, records = Checker(base, live_files(options, options.layout)), []
    if not options.caches:
        options = changed(options, worker_set=[*NO_CACHES.items(), *options.worker_set])
    cores = Cores(options.workers, options.worker_cores)
    engines.install(options.peers)
    options.mbit = options.mbit or (STORM_MBIT if "storm" in options.profiles else None)
    with _linked_copy(base) as folder, open_site(options, folder, hosts=True) as site:
        if site.proxy:
            # Or the S3 service would need nearly as many cores as the workers, and be the limit.
            site.proxy.mirror(site.tables, folder)
        rate = options.rate or _calibrate(options, site)
        for seed in map(int, options.seeds):
            counts = load.mixed_counts(rate, options.duration)
            planned = load.arrivals(Templates(seed, options.rounds), counts, options.duration, seed)
            for label, profile, its_options in _contestants(options):
                record = Record(label, profile, seed, options.duration)
                answers = _run(record, planned, its_options, site)
                with pinned([*cores.fleet, *cores.spare]):
                    record.violations += checker.faults(answers)
                record.save(options.out, "all")
                records.append(record)
                print(f"seed {seed}, {label}, {profile}: {len(answers)} of {len(planned)} queries completed")
    fleet = cores.describe()
    return report(records, options.out, f"{fleet}; freight scale {options.scale:g}, {rate:.2f} queries a second")


def _contestants(options: Options) -> Iterator[tuple[str, str, Options]]:
    for profile in options.profiles:
        yield "holdfast", profile, options
        for name, path in (text.split("=", 1) for text in options.builds):
            yield f"holdfast+{name}", profile, changed(options, binary=absolute(path))
        for durability in options.durability if profile != "calm" else ():
            yield f"holdfast+{durability}", profile, with_settings(options, durability=durability)
        for peer in options.peers:
            yield peer, profile, options


@contextlib.contextmanager
def _linked_copy(folder: Path) -> Iterator[Path]:
    """For the other writer to add to."""
    with tempfile.TemporaryDirectory(dir=paths.DATA, prefix=".mix-") as copy:
        yield shutil.copytree(folder, Path(copy, "tables"), copy_function=os.link)


def _calibrate(options: Options, site: Site) -> float:
    """A query on an idle fleet costs other CPU than among its neighbours, so that only sets the pace of a trial."""
    cores, templates = options.busy * options.workers * options.worker_cores, Templates(0, options.rounds)
    with engines.start("holdfast", options, site) as fleet:
        send = load.holdfast_sender(fleet.client)

        def cost(work: Callable, *arguments: object, **keywords: object) -> float:
            before = fleet.worker_cpu_seconds()
            work(*arguments, **keywords)
            return fleet.worker_cpu_seconds() - before

        guess = load.rate_for(cores, templates, lambda query: cost(send, query, lambda: None))
        seconds = TRIAL_QUERIES / guess
        trial = load.arrivals(templates, load.mixed_counts(guess, seconds), seconds, 0)
        rate = cores * len(trial) / cost(load.play, trial, send, start=time.time(), grace=options.grace)
    print(f"rate: {guess:.3f} a second by queries alone, {rate:.3f} by a trial of the mix")
    return rate


def _run(record: Record, planned: list[load.Arrival], options: Options, site: Site) -> list:
    history = History()
    with engines.FLEETS[record.engine.partition("+")[0]](options, site) as fleet:
        span = churn.Span(options.workers, fleet.reclaimable_coordinators, options.duration)
        reclaimer = Reclaimer(fleet.start_node, engines.slots(fleet, options))
        fleet.wait_ready()
        if record.engine in options.peers:
            load.practise(fleet.query, Templates(0, options.rounds).in_turn(), options.peer_warm_seconds)
        with fleet.sender(history) as send:
            warm_up(send, options, len(planned) / options.duration)
            start = reclaimer.start = time.time() + 1
            appender = writer.Writer(live_files(options, options.layout), site.tables, site.s3 and site.s3.client)
            with reclaimer, appender, meter_for(reclaimer, fleet, options, site.store_requests) as meter:
                reclaimer.play(churn.schedule(record.profile, span, record.seed))
                if record.profile == "cascade":
                    reclaimer.spawn(play_cascade, reclaimer, fleet.client, span, record.seed)
                record.outcomes, answers = load.play(planned, send, start=start, grace=options.grace, writer=appender)
    record.faults, record.readings, record.violations = reclaimer.played, [meter.readings], history.violations()
    return answers


def warm_up(send: load.Sender, options: Options, rate: float) -> None:
    """Only replacements should start cold. If the calm fleet's caches were still filling, churn would look cheap."""
    templates = Templates(0, options.rounds)
    for kind, its in templates.by_kind.items():
        for number in range(len(its)):
            send(templates.query(kind, number), lambda: None)
    if seconds := options.warm_seconds:
        planned = load.arrivals(templates, load.mixed_counts(rate, seconds), seconds, 0)
        load.play(planned, send, start=time.time(), grace=options.grace)


def meter_for(reclaimer: Reclaimer, fleet: engines.Fleet, options: Options, store_requests) -> Meter:
    def levels() -> dict:
        return {"workers": reclaimer.workers_up(), "cores": options.workers * options.worker_cores}

    def totals() -> dict:
        cpu = {"cpu_seconds": fleet.cpu_seconds(), "worker_cpu_seconds": fleet.worker_cpu_seconds()}
        return cpu | {"network_bytes": network_bytes()} | store_requests()

    return Meter(reclaimer.start, levels, totals)
