"""What reuse saves on dashboards. Each step runs on one cluster, with reuse and with `reuse = false` in turn."""

import dataclasses
import itertools
import math
import random
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

from ..figures import percentile, spread
from ..options import Commands, Options, add_command, names
from . import viewers
from .clients import CUSTOMER_WEIGHTS, Tile
from .dashboards import DAYS, WHOLE_TABLE, Shipments, TextTile, refresh, unique_tile
from .rig import Figures, Rig, add_rig_options, add_viewers_option, start_rig, summary

TILES_IN_A_REFRESH, BURST_S, NOTICE_S = 10, 10, 30


class Run:
    def __init__(self, rig: Rig):
        self.rig, self.options, self.rng = rig, rig.options, random.Random(rig.options.seed)
        self.hour = 0
        self.tiles: list[Tile] = []
        self.figures: dict[str, Figures] = {}
        self.seen: set[str] = set()

    def send(self, tiles: Sequence[TextTile], name: str = "") -> list[Tile]:
        """With a name, the tiles get a column of the report."""
        texts = {tile.text for tile in tiles if tile.reuse} - self.seen
        self.seen |= texts
        before, sent = self.rig.totals(), self.rig.traffic.scheduled(tiles)
        cost = self.rig.cost_of_each(sent, before)
        self.tiles += sent
        if name:
            unique = [tile.seconds for tile in sent if isinstance(tile, TextTile) and tile.is_unique]
            self.figures[name] = (
                summary(sent)
                | cost
                | {
                    "CPU ms": cost["coordinator ms"] + cost["worker ms"],
                    "MB scanned": self.scanned_bytes(sent) / len(sent) / 1e6,
                    "p95 of those that never repeat": percentile(unique, 0.95),
                    "repeats of a text": 1 - len(texts) / len(tiles) if tiles[0].reuse else "",
                }
            )
        return sent

    def scanned_bytes(self, tiles: Sequence[Tile]) -> int:
        """Viewers are told no figures of their queries, so an admin asks for those."""
        if not self.options.viewers:
            return sum(tile.scanned_bytes for tile in tiles)
        admin = self.rig.cluster.client(token=viewers.token_of(viewers.ADMIN))
        with ThreadPoolExecutor(16) as pool:
            statuses = pool.map(admin.status, [tile.id for tile in tiles if tile.id])
            return sum(status["stats"]["scanned_bytes"] for status in statuses)

    def refreshes(self, customers: Sequence[int], seconds: float) -> list[TextTile]:
        return [tile for it in customers for tile in refresh(self.rng, it, self.rng.uniform(0, seconds), self.hour)]

    def mix(self, rate: float, seconds: float) -> list[TextTile]:
        return self.refreshes(self.customers(round(rate * seconds / TILES_IN_A_REFRESH)), seconds)

    def customers(self, count: int) -> list[int]:
        return self.rng.choices(range(self.options.customers), CUSTOMER_WEIGHTS[: self.options.customers], k=count)

    def first_refresh_and_an_hour(self) -> None:
        customers, commits = range(self.options.customers), self.options.appends
        self.send(self.refreshes(customers, len(customers) * TILES_IN_A_REFRESH / self.options.rate), "first")
        for _ in range(commits):
            self.rig.table.append(max(1, self.options.rows // DAYS // 24 // commits))
        self.hour += 1

    def shares(self, name: str) -> list[float]:
        """The bytes and the CPU time of the mix, over those of the same tiles without reuse."""
        if name not in self.figures:
            tiles = self.mix(self.options.rate, self.options.duration)
            self.send(tiles, name)
            self.send([dataclasses.replace(tile, reuse=False) for tile in tiles], f"{name}, off")
        on, off = self.figures[name], self.figures[f"{name}, off"]
        return [on[cost] / (off[cost] or math.nan) for cost in ("MB scanned", "CPU ms")]


def _mix(run: Run) -> str:
    return "the mix takes {:.2f} of the bytes and {:.2f} of the CPU (target: 0.33)".format(*run.shares("mix"))


def _churn(run: Run) -> str:
    calm, cluster = run.shares("mix"), run.rig.cluster
    spot = [node for node in cluster.coordinators if not run.options.stable or node not in run.rig.doors]
    for number, old in enumerate(cluster.workers[::2] + spot[::2]):
        cluster.start(*((1, 0) if old.role == "coordinator" else (0, 1)))
        if number % 5:
            old.reclaim(NOTICE_S)
        else:
            old.vanish()
        wait_until(lambda node=old: not node.alive, "the node to leave")  # type: ignore[misc]
    run.rig.use_doors(run.rig.doors if run.options.stable else cluster.coordinators)
    for node in cluster.nodes:
        if node.vanished:
            cluster.wait_until_gone(node)
    left = [(1 - after) / ((1 - before) or 1) for before, after in zip(calm, run.shares("after churn"), strict=True)]
    return "churn leaves {:.0%} of the saved bytes and {:.0%} of the saved CPU (80%)".format(*left)


def _burst(run: Run) -> str:
    run.send(run.mix(run.options.burst / BURST_S, BURST_S), "burst")
    return "{tiles} tiles in 10 s have a p95 of {p95:.2f} s, and {failed} fail (0.5 s)".format_map(run.figures["burst"])


def _unique(run: Run) -> str:
    """Off and on take turns in going first, since the table grows meanwhile."""
    rate, seconds, cpu = run.options.rate / 4, dict[bool, list[float]](), dict[bool, float]()
    customers = run.customers(round(rate * run.options.duration / 4))
    for reuse in itertools.islice(itertools.cycle([False, True, True, False]), 8):
        tiles = [unique_tile(run.rng, customer, number / rate) for number, customer in enumerate(customers)]
        sent = run.send([dataclasses.replace(tile, reuse=reuse) for tile in tiles], "unique")
        seconds.setdefault(reuse, []).extend(tile.seconds for tile in sent)
        cpu[reuse] = cpu.get(reuse, 0) + run.figures.pop("unique")["CPU ms"]
    slower = statistics.median(seconds[True]) / statistics.median(seconds[False])
    return f"unique tiles take {slower:.3f} of the median time and {cpu[True] / cpu[False]:.3f} of the CPU (1.03)"


def _large(run: Run) -> str:
    """Each timed tile follows an append of its own, so both kinds pay for reading a new snapshot and a new file."""

    def seconds(reuse: bool) -> float:
        return run.send([TextTile("trino", 0, 0, 0, reuse=reuse, text=WHOLE_TABLE)])[0].seconds

    def seconds_after_an_append(reuse: bool) -> float:
        seconds(reuse)
        time.sleep(0.5)
        run.rig.table.append(run.options.rows // 100)
        return seconds(reuse)

    times = [(seconds_after_an_append(True), seconds_after_an_append(False)) for _ in range(7)]
    on, off = zip(*times[2:], strict=True)
    share = statistics.median(on) / statistics.median(off)
    return f"after 1% more rows, a tile over all takes {spread(on)} s against {spread(off)} s: {share:.2f} (0.1)"


STEPS: dict[str, Callable[[Run], str]] = {
    step.__name__.lstrip("_"): step for step in (_mix, _churn, _burst, _unique, _large)
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "reuse", run)
    add = parser.add_argument
    add("--steps", type=names, default=",".join(STEPS), help="which of these to run")
    add("--rows", type=int, default=8_000_000, help="in the table of shipments")
    add("--customers", type=int, default=200, help="those that have a dashboard, of 600; a few are far busier")
    add("--rate", type=float, default=200, help="tiles a second, except in the burst")
    add("--duration", type=float, default=10, help="seconds of each load")
    add("--burst", type=int, default=12_000, help="tiles in the burst of 10 s")
    add("--seed", type=int, default=1, help="of the arrivals and the tiles' parameters")
    add_rig_options(parser, protocols="trino", patience=35, coordinators=4, workers=10)
    add_viewers_option(parser)
    parser.set_defaults(appends=60)


def run(options: Options) -> bool:
    """What reuse saves on dashboards, an hour of appends after their first refresh, and what it costs."""
    if options.viewers and "churn" in options.steps:
        raise SystemExit("--viewers takes --steps without churn; `tiles --viewers` can lose nodes")
    steps = [STEPS[name] for name in options.steps]
    with start_rig(options, lambda catalog: Shipments(catalog, options.rows), {"HOLDFAST_REUSE": "account"}) as rig:
        run = Run(rig)
        run.first_refresh_and_an_hour()
        with rig.table:
            lines = [step(run) for step in steps]
        return rig.report(run.figures, run.tiles, ";\n".join(lines))
