"""The main job on cold data: the store's bandwidth is the limit, and a burst of dashboards saturates it."""

import itertools
import math
import random
import time
from pathlib import Path

from matplotlib.figure import Figure

from harness import History
from harness.services.store_proxy import CLOUD

from . import churn, engines, load
from .cold.measure import NO_CACHES
from .cores import Cores
from .figures import percentile, publish, table
from .freight import queries, tables
from .freight.answers import Checker
from .freight.queries import Query, Templates
from .mix import add_data_options, meter_for
from .options import Commands, Options, absolute, add_command, add_node_options, add_service_options, changed, names
from .reclaimer import Reclaimer
from .record import Record
from .site import Site, open_site

BURST_AT, BURST_SECONDS = 20, 10
# Dashboards read from 3 to 300 days, evenly on a scale of logarithms. So half read at most 30.
FEWEST_DAYS, MIDDLE_DAYS, MOST_DAYS = 3, 30, 300
SMALL, LARGE = "small dashboards", "large dashboards"


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "cold-mix", run_cold_mix)
    add = parser.add_argument
    add("--builds", type=names, default="", help="NAME=PATH of other builds, to run in turn with --binary")
    add("--profiles", type=names, default="calm,reclaims", help="reclaims are six times as dense as brief's")
    add("--seeds", type=names, default="1,2,3", help="of the arrivals, the parameters and the faults")
    add("--store-rate", type=float, default=200, help="MB/s, for all workers together")
    add("--duration", type=float, default=80, help="seconds in which queries arrive")
    add("--dashboards", type=int, default=120, help="in the burst")
    add("--adhoc", type=int, default=8, help="how many")
    add("--long", type=int, default=2, help="how many")
    add_data_options(parser)
    add_node_options(parser, coordinators=1, stable=1)
    add_service_options(parser, ledger="etcd", store="cloud")
    parser.set_defaults(worker_cores=1, worker_memory="2GiB")


def run_cold_mix(options: Options) -> bool:
    """The mix with its burst, with the caches off and a store of finite bandwidth."""
    folder = tables.tables(options.scale, options.data_seed)
    builds = {"holdfast": options.binary} | {name: absolute(path) for name, path in map(_pair, options.builds)}
    options = changed(options, worker_set=[*NO_CACHES.items(), *options.worker_set])
    checker, runs = Checker(folder), []
    with open_site(options, folder) as site:
        site.proxy.set(**CLOUD, bytes_per_s=options.store_rate * 1e6)
        for seed, profile, name in itertools.product(map(int, options.seeds), options.profiles, builds):
            record = Record(name, profile, seed, options.duration)
            alone, answers = _run(record, changed(options, binary=builds[name]), site)
            record.violations += checker.faults(answers)
            record.save(options.out, "all")
            _plot(record, options, options.out / f"{name}.{profile}.{seed}.png")
            runs.append((record, _row(record, alone, options)))
            print(*runs[-1][1], sep="  ")
    header = ["build", "profile", "seed", "small alone p95", "small p95", "dashboard p50", "dashboard p95"]
    header += ["ad hoc p50", "ad hoc p95", "long alone", "slowest long", "GB", "least % used with a backlog"]
    faults = [fault for record, _ in runs for fault in record.violations]
    fleet = Cores(options.workers, options.worker_cores).describe()
    heading = f"{fleet}; freight scale {options.scale:g}, a store of {options.store_rate:g} MB/s; times in seconds"
    rows = [row for _, row in runs]
    publish(options.out, [heading, table(header, rows), *faults, f"{len(faults)} wrong answers"], {"rows": rows})
    return not faults


def _pair(text: str) -> list[str]:
    return text.split("=", 1)


def _dashboard(draw: random.Random, rank: float) -> Query:
    days = round(FEWEST_DAYS * (MOST_DAYS / FEWEST_DAYS) ** rank)
    template = draw.choice([queries.status_by_day, queries.top_lanes, queries.late_by_segment])
    return Query("dashboard", SMALL if days <= MIDDLE_DAYS else LARGE, " ".join(template(draw, days).split()))


def _long(draw: random.Random) -> Query:
    """It reads nearly every byte of the two largest tables."""
    sql = f"""
        SELECT kind AS name, count(*) AS n, max(shipment_id) + sum(delay_minutes) + count(temperature) AS total
        FROM tracking_events
        WHERE depot_id <> {draw.randrange(tables.DEPOTS)} AND event_time > TIMESTAMP '2026-01-01 12:00:00' GROUP BY kind
        UNION ALL
        SELECT status, count(*), max(shipment_id + customer_id + lane_id + broker_id) + sum(weight_kg)
        FROM shipments WHERE reference <> 'LF-{draw.randrange(1000)}' AND charge > 21 GROUP BY status"""
    return Query("long", "everything", " ".join(sql.split()))


def _arrivals(options: Options, seed: int) -> list[load.Arrival]:
    draw, templates = random.Random(f"{seed} cold mix"), Templates(seed, options.rounds)
    ranks = [(number + 0.5) / options.dashboards for number in range(options.dashboards)]
    planned = [load.Arrival(BURST_AT + draw.uniform(0, BURST_SECONDS), _dashboard(draw, rank)) for rank in ranks]
    # Each has a slice of the run, so that one long query meets the burst whatever the seed.
    for kind, count in (("adhoc", options.adhoc), ("long", options.long)):
        for number in range(count):
            query = _long(draw) if kind == "long" else templates.query(kind, number)
            planned.append(load.Arrival((number + draw.uniform(0.45, 0.55)) * options.duration / count, query))
    return sorted(planned, key=lambda arrival: arrival.at)


def _faults(record: Record, options: Options) -> list[churn.Fault]:
    """A notice and a silent loss inside the burst, and then as many more as make a tenth of the fleet in 100 s."""
    if record.profile == "calm":
        return []
    draw, count = random.Random(f"{record.seed} faults"), max(2, round(options.workers * options.duration / 1000))
    faults = []
    for number, slot in enumerate(draw.sample(range(options.workers), count)):
        at = BURST_AT + draw.uniform(0, BURST_SECONDS) if number < 2 else draw.uniform(0, options.duration)
        kind, seconds = ("vanish", 0) if number % 5 == 1 else ("notice", draw.randint(30, 45))
        faults.append(churn.Fault(kind, seconds, refill=draw.uniform(10, 30), at=at, slot=slot))
    return faults


def _run(record: Record, options: Options, site: Site) -> tuple[dict[str, float], list]:
    planned, history = _arrivals(options, record.seed), History()
    with engines.FLEETS["holdfast"](options, site) as fleet:
        reclaimer = Reclaimer(fleet.start_node, engines.slots(fleet, options))
        fleet.wait_ready()
        with fleet.sender(history) as send:
            alone = _time_alone(send, [arrival.query for arrival in planned])
            start = reclaimer.start = time.time() + 1
            with reclaimer, meter_for(reclaimer, fleet, options, site.store_requests) as meter:
                reclaimer.play(_faults(record, options))
                record.outcomes, answers = load.play(planned, send, start=start, grace=300)
    record.faults, record.readings, record.violations = reclaimer.played, [meter.readings], history.violations()
    return alone, answers


def _time_alone(send: load.Sender, planned: list[Query]) -> dict[str, float]:
    """Also gives every node the footers, which a fleet that has been up for a while would have."""

    def seconds(query: Query) -> float:
        started = time.monotonic()
        send(query, lambda: None)
        return time.monotonic() - started

    for query in [query for query in planned if query.template == LARGE][:3]:
        seconds(query)
    small = [seconds(query) for query in [query for query in planned if query.template == SMALL][::2]]
    return {SMALL: percentile(small, 0.95), "long": seconds(next(query for query in planned if query.kind == "long"))}


def _in_flight(record: Record, second: int, kind: str) -> int:
    return sum(it.kind == kind and it.at <= second < it.at + it.seconds for it in record.outcomes)


def _usage(record: Record, options: Options) -> dict[str, list[float]]:
    """Percent, for each second."""
    steps = list(itertools.pairwise(record.timeline()))
    limits = {"cores": ("worker_cpu_seconds", options.workers * options.worker_cores)}
    limits["store"] = ("bytes_carried", options.store_rate * 1e6)
    return {name: [100 * (b[key] - a[key]) / most for a, b in steps] for name, (key, most) in limits.items()}


def _row(record: Record, alone: dict[str, float], options: Options) -> list[str]:
    def of(name: str, share: int) -> float:
        return percentile([it.seconds for it in record.outcomes if name in (it.kind, it.template)], share / 100)

    usage = _usage(record, options)
    seconds = range(len(usage["store"]) - 4)
    crowded = [at for at in seconds if all(_in_flight(record, at + more, "dashboard") >= 5 for more in range(6))]
    least = min((max(sum(its[at : at + 5]) / 5 for its in usage.values()) for at in crowded), default=math.nan)
    times = [alone[SMALL], of(SMALL, 95), of("dashboard", 50), of("dashboard", 95), of("adhoc", 50), of("adhoc", 95)]
    times += [alone["long"], of("long", 100), record.timeline()[-1]["bytes_carried"] / 1e9]
    return [record.engine, record.profile, str(record.seed), *(f"{it:.2f}" for it in times), f"{least:.0f}"]


def _plot(record: Record, options: Options, file: Path) -> None:
    figure = Figure(figsize=(9, 7), layout="constrained")
    latency, queue, used = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    for name in (SMALL, LARGE, "adhoc", "long"):
        points = [(it.at, it.seconds) for it in record.outcomes if name in (it.kind, it.template)]
        latency.scatter(*zip(*points, strict=True), s=10, label=name)
    latency.set(title=f"{record.engine}, {record.profile}", yscale="log", ylabel="seconds", ylim=(0.05, 200))
    usage = _usage(record, options)
    for kind in ("dashboard", "adhoc", "long"):
        queue.plot([_in_flight(record, second, kind) for second in range(len(usage["store"]))], label=kind)
    queue.set(ylabel="queries unfinished")
    for name, percent in usage.items():
        used.plot(percent, label=name)
    used.set(xlabel="seconds", ylabel="% used", ylim=(0, 110))
    for axes in (latency, queue, used):
        axes.legend(frameon=False, ncols=4)
    figure.savefig(file, dpi=90)
