"""The queries of the cold mix, when they arrive, and the faults that they meet."""

import datetime
import os
import random
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.paths import DATA, build_once

from .. import churn, load
from ..figures import percentile
from ..freight import queries, tables
from ..freight.queries import Query, Templates
from ..mix import add_data_options
from ..options import Options, absolute, add_node_options, names
from ..record import Record

BURST_AT, BURST_SECONDS = 20, 10
# Dashboards read from 3 to 300 days, evenly on a scale of logarithms. So half read at most 30.
FEWEST_DAYS, MIDDLE_DAYS, MOST_DAYS = 3, 30, 300
SMALL, LARGE = "small dashboards", "large dashboards"
DASHBOARD_COLUMNS = "customer_id, lane_id, ship_date, promised_date, delivered_date, status, weight_kg, charge"


def add_options(parser) -> None:
    add = parser.add_argument
    add("--builds", type=names, default="", help="NAME=PATH of other builds, to run in turn with --binary")
    add("--profiles", type=names, default="calm,reclaims", help="reclaims are six times as dense as brief's")
    add("--seeds", type=names, default="1,2,3", help="of the arrivals, the parameters and the faults")
    add("--store-rate", type=float, default=200, help="MB/s, for all workers together")
    add("--duration", type=float, default=80, help="seconds in which queries arrive")
    add("--dashboards", type=int, default=120, help="in the burst")
    add("--adhoc", type=int, default=8, help="how many")
    add("--long", type=int, default=2, help="how many")
    add("--apart", action="store_true", help="each dashboard has a table of its own, so that no bytes can be shared")
    add_data_options(parser)
    add_node_options(parser, coordinators=1, stable=1)
    parser.set_defaults(worker_cores=1, worker_memory="2GiB")


def runs(options: Options) -> list[tuple[Record, Path]]:
    """In order, each with its binary."""
    others = (text.split("=", 1) for text in options.builds)
    builds = {"holdfast": options.binary} | {name: absolute(path) for name, path in others}
    return [
        (Record(name, profile, int(seed), options.duration), binary)
        for seed in options.seeds
        for profile in options.profiles
        for name, binary in builds.items()
    ]


def make_tables(options: Options) -> Path:
    base = tables.tables(options.scale, options.data_seed)

    def build(folder: Path) -> None:
        shutil.copytree(base, folder, copy_function=os.link, dirs_exist_ok=True)
        db = tables.connect(options.scale, options.data_seed)

        def write(number: int, days: int) -> None:
            sql = f"SELECT {DASHBOARD_COLUMNS} FROM '{base}/shipments/*.parquet' WHERE ship_date < '{_day(days)}'"
            tables.write(db, sql, {}, folder / f"shipments_{number}" / "0.parquet")

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(write, range(options.dashboards), _days(options)))

    return build_once(DATA / f"{base.name}-apart{options.dashboards}", build) if options.apart else base


def _days(options: Options) -> list[int]:
    ranks = [(number + 0.5) / options.dashboards for number in range(options.dashboards)]
    return [round(FEWEST_DAYS * (MOST_DAYS / FEWEST_DAYS) ** rank) for rank in ranks]


def _day(number: int) -> datetime.date:
    return tables.FIRST_DAY + datetime.timedelta(number)


def _dashboard(draw: random.Random, days: int, own_table: str | None) -> Query:
    template = draw.choice([queries.status_by_day, queries.top_lanes, queries.late_by_segment])
    sql = " ".join(template(draw, days).split())
    if own_table:
        dates = iter([_day(0), _day(days)])
        sql = re.sub(r"DATE '.*?'", lambda _: f"DATE '{next(dates)}'", sql).replace(
            "FROM shipments", f"FROM {own_table}"
        )
    return Query("dashboard", SMALL if days <= MIDDLE_DAYS else LARGE, sql)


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


def arrivals(options: Options, seed: int) -> list[load.Arrival]:
    draw, templates = random.Random(f"{seed} cold mix"), Templates(seed, options.rounds)
    planned = []
    for number, days in enumerate(_days(options)):
        at = BURST_AT + draw.uniform(0, BURST_SECONDS)
        planned.append(load.Arrival(at, _dashboard(draw, days, f"shipments_{number}" if options.apart else None)))
    # Each has a slice of the run, so that one long query meets the burst whatever the seed.
    for kind, count in (("adhoc", options.adhoc), ("long", options.long)):
        for number in range(count):
            query = _long(draw) if kind == "long" else templates.query(kind, number)
            planned.append(load.Arrival((number + draw.uniform(0.45, 0.55)) * options.duration / count, query))
    return sorted(planned, key=lambda arrival: arrival.at)


def faults(record: Record, options: Options) -> list[churn.Fault]:
    """A notice and a silent loss inside the burst, and then as many more as make a tenth of the fleet in 100 s."""
    if record.profile == "calm":
        return []
    draw, count = random.Random(f"{record.seed} faults"), max(2, round(options.workers * options.duration / 1000))
    planned = []
    for number, slot in enumerate(draw.sample(range(options.workers), count)):
        at = BURST_AT + draw.uniform(0, BURST_SECONDS) if number < 2 else draw.uniform(0, options.duration)
        kind, seconds = ("vanish", 0) if number % 5 == 1 else ("notice", draw.randint(30, 45))
        planned.append(churn.Fault(kind, seconds, refill=draw.uniform(10, 30), at=at, slot=slot))
    return planned


def time_alone(send: load.Sender, planned: list[Query]) -> dict[str, float]:
    """Also gives every node the footers, which a fleet that has been up for a while would have."""

    def seconds(query: Query) -> float:
        started = time.monotonic()
        send(query, lambda: None)
        return time.monotonic() - started

    for query in [query for query in planned if query.template == LARGE][:3]:
        seconds(query)
    small = [seconds(query) for query in [query for query in planned if query.template == SMALL][::2]]
    return {SMALL: percentile(small, 0.95), "long": seconds(next(query for query in planned if query.kind == "long"))}
