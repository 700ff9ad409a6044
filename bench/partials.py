"""What kept partial results cost a query that never repeats, and what they save after an append and after churn."""

import itertools
import random
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from harness import Cluster, Oracle
from harness.services.s3 import BUCKET, s3_client
from harness.system.process import wait_until

from .figures import publish, spread, table
from .freight import queries, tables
from .options import Commands, Options, add_command, add_node_options, add_service_options
from .site import Site, open_site

Figures = dict[str, list[float]]


def _totals(keys: str, source: str) -> Callable[[random.Random], str]:
    return lambda _: f"SELECT {keys}, sum(charge) AS total FROM {source} GROUP BY {keys} ORDER BY total DESC LIMIT 10"


# These read all days.
WHOLE_TABLE = {
    "by status": _totals("status", "shipments WHERE true"),
    "top 10 of 5,000 lanes": _totals("lane_id", "shipments WHERE true"),
    "joined with lanes": _totals("origin", "shipments JOIN lanes USING (lane_id) WHERE mode = 'air'"),
    "one customer, joined": _totals("mode", "shipments JOIN lanes USING (lane_id) WHERE customer_id = 77"),
}
TILES: dict[str, Callable[[random.Random], str]] = {
    "a week by day": queries.status_by_day,
    "a week's top lanes": queries.top_lanes,
    "a week by segment": queries.late_by_segment,
    "a customer's month": queries.customer_month,
    **WHOLE_TABLE,
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "partials", run)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--scale", type=float, default=1, help="1 is 10 million shipments")
    parser.add_argument("--runs", type=int, default=5, help="of each tile, with reuse and without")
    add_node_options(parser, workers=4)
    add_service_options(parser)


class Rig:
    def __init__(self, options: Options, site: Site, cluster: Cluster):
        self.options, self.site, self.cluster, self.client = options, site, cluster, cluster.client()
        self.draw, self.numbers = random.Random(1), itertools.count(1000)
        self.rows = tables.shipment_count(options.scale)
        self.unchecked: list[tuple[str, list[tuple[object, ...]]]] = []

    def new_tile(self, name: str) -> str:
        """Its condition makes it differ from every other."""
        return TILES[name](self.draw).replace("WHERE ", f"WHERE charge <> {next(self.numbers)} AND ")

    def measure(self, sql: str, reuse: bool) -> dict[str, float]:
        """Each run has a page size of its own, so that no whole result serves it."""
        started = time.perf_counter()
        result = self.client.query(sql, reuse=reuse, page_rows=next(self.numbers), query_class="dashboard")
        seconds, stats = time.perf_counter() - started, self.client.wait_ended(result.id)["stats"]
        self.unchecked.append((sql, result.rows))
        return {"ms": 1000 * seconds, "MB scanned": stats["scanned_bytes"] / 1e6}

    def compare(self, sql: str, name: str, figures: Figures) -> None:
        runs = {reuse: self.measure(sql, reuse) for reuse in self.draw.sample([False, True], 2)}
        figures[f"{name}: ms without reuse"].append(runs[False]["ms"])
        figures[f"{name}: time over that"].append(runs[True]["ms"] / runs[False]["ms"])

    def refresh(self, tiles: list[str], reuse: bool) -> dict[str, float]:
        before, totals = self.cpu_seconds(), Counter[str]()
        for sql in tiles:
            totals.update(self.measure(sql, reuse))
        return {"CPU s": self.cpu_seconds() - before, "MB scanned": totals["MB scanned"]}

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.cluster.coordinators + self.cluster.workers)

    def check(self) -> None:
        """Raises an error if an answer since the last change of the table is not DuckDB's."""
        oracle = Oracle(self.site.folder)
        while self.unchecked:
            oracle.check(*self.unchecked.pop())

    def append(self) -> None:
        """Adds 1% to the shipments."""
        self.check()
        rows, name = {"start": self.rows, "stop": self.rows * 101 // 100}, f"shipments/new-{self.rows}.parquet"
        tables.write(tables.connect(self.options.scale, 1), tables.SHIPMENTS, rows, self.site.folder / name)
        self.rows = rows["stop"]
        if self.site.s3:
            key = f"{urlsplit(self.site.tables).path.strip('/')}/{name}"
            s3_client(self.site.s3.env).put_object(Bucket=BUCKET, Key=key, Body=(self.site.folder / name).read_bytes())


def never_repeated(rig: Rig, figures: Figures) -> None:
    for _, name in itertools.product(range(rig.options.runs), TILES):
        rig.compare(rig.new_tile(name), name, figures)
    for _ in range(5):
        tiles = [rig.new_tile(name) for _ in range(3) for name in TILES]
        cpu = {reuse: rig.refresh(tiles, reuse)["CPU s"] for reuse in rig.draw.sample([False, True], 2)}
        figures["all nodes' CPU, over that without reuse"].append(cpu[True] / cpu[False])
    medians = [statistics.median(figures[f"{name}: time over that"]) for name in TILES]
    figures["the geometric mean of the ratios of time"].append(statistics.geometric_mean(medians))


def appended(rig: Rig, figures: Figures) -> None:
    tiles = {name: rig.new_tile(name) for name in WHOLE_TABLE}
    rig.refresh(list(tiles.values()), True)
    for _ in range(rig.options.runs):
        rig.append()
        rig.measure("SELECT count(*) FROM shipments", False)
        for name, sql in tiles.items():
            rig.compare(sql, name, figures)


def churned(rig: Rig, figures: Figures) -> None:
    """Replaces half of the workers in turn, the first of each five without a notice, and then a coordinator."""
    cluster, tiles = rig.cluster, [rig.new_tile(name) for _ in range(rig.options.runs) for name in TILES]
    requests = Counter(rig.site.store_requests())
    rig.refresh(tiles, True)
    rig.append()
    off, calm = rig.refresh(tiles, False), rig.refresh(tiles, True)
    rig.append()
    time.sleep(10)
    figures["MB of entries on all workers"].append(sum(it.metric("partials_bytes") for it in cluster.workers) / 1e6)
    for name, count in (Counter(rig.site.store_requests()) - requests).items():
        figures[f"the store, for {3 * len(tiles)} queries: {name}"].append(count)
    requests = Counter(rig.site.store_requests())
    for number, worker in enumerate(cluster.workers[::2]):
        worker.notice(30) if number % 5 else worker.vanish()
        cluster.wait_until_gone(worker)
        cluster.add_worker()
        time.sleep(2)
    coordinator = cluster.coordinators[0]
    cluster.add_coordinator()
    coordinator.notice(30)
    wait_until(lambda: not coordinator.alive, "the coordinator to leave")
    time.sleep(2)
    for name, count in (Counter(rig.site.store_requests()) - requests).items():
        figures[f"the store, during the churn: {name}"].append(count)
    after, off_after = rig.refresh(tiles, True), rig.refresh(tiles, False)
    for name, without in off.items():
        figures[f"{name}: without reuse, before and after"] += [without, off_after[name]]
        figures[f"{name}: calm"].append(calm[name])
        figures[f"{name}: after the churn"].append(after[name])
        figures[f"{name}: the share of the saving that is left"].append(
            (without - after[name]) / (without - calm[name])
        )


CASES = {"never-repeated": never_repeated, "appended": appended, "churned": churned}


def run(options: Options) -> bool:
    """Tiles with kept partial results and without: never repeated, after an append of 1%, or after churn."""
    figures: Figures = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        tables.write_tables(Path(folder), options.scale, 1, without={"invoices", "tracking_events"})
        with open_site(options, Path(folder)) as site:
            cluster = Cluster(
                site.scratch,
                site.tables,
                ledger=site.etcd.new_url() if site.etcd else None,
                store=site.s3.new_url() if site.s3 else None,
                env=site.env,
                coordinator={"reuse": "account", **dict(options.set)},
                worker={"cores": options.worker_cores, "memory": options.worker_memory, "cache_disk": 0}
                | dict(options.worker_set),
                binary=options.binary,
            )
            with cluster:
                rig = Rig(options, site, cluster.start(options.coordinators, options.workers))
                rig.refresh([rig.new_tile(name) for _ in range(3) for name in TILES], True)
                CASES[options.case](rig, figures)
                rig.check()
    summary = table(["figure", "median (range)"], ([name, spread(values, 3)] for name, values in figures.items()))
    publish(options.out, [summary, "every answer was right"], figures)
    return True
