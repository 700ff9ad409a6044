"""How many commits a warehouse's table takes, and what thousands of them do to the next commit and to a cold read."""

import itertools
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Client, tpc

from . import engines
from .engines.holdfast import Holdfast
from .figures import publish, spread, table
from .options import Commands, Options, add_command, add_node_options, add_service_options, with_settings
from .site import open_site

UPKEEP = ["optimize", "optimize_manifests", "expire_snapshots(retention_threshold => '0s')"]


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "commits", run_commits)
    add = parser.add_argument
    add("--writers", type=int, default=20, help="each sends its next INSERT when the last is complete")
    add("--seconds", type=float, default=15, help="for which they write")
    add("--commits", type=int, default=2000, help="that the old table gets; 0 leaves that part out")
    add("--runs", type=int, default=7, help="of each commit and cold read")
    add("--no-upkeep", action="store_true", help="neither compact the old table nor expire its snapshots")
    add_node_options(parser, workers=2, coordinators=2)
    add_service_options(parser, ledger="etcd", store="cloud")


class Table:
    """A table that gets one row with each commit, and knows which it should have."""

    def __init__(self, fleet: Holdfast, name: str):
        self.name, self._fleet, self._keys = f"w.default.{name}", fleet, itertools.count()
        self._clients = [Client([url]) for url in fleet.cluster.urls()]
        self.seconds: list[float] = []
        fleet.query(f"CREATE TABLE {self.name} (k bigint, v varchar)")

    def append(self, writer: int = 0) -> float:
        began = time.time()
        self._clients[writer % len(self._clients)].query(f"INSERT INTO {self.name} VALUES ({next(self._keys)}, 'x')")
        self.seconds.append(time.time() - began)
        return self.seconds[-1]

    def append_while(self, writers: int, goes_on: Callable[[], bool]) -> None:
        def write(writer: int) -> None:
            while goes_on():
                self.append(writer)

        with ThreadPoolExecutor(writers) as pool:
            list(pool.map(write, range(writers)))

    def read_one_row(self, client: Client) -> float:
        began = time.time()
        if (rows := client.query(f"SELECT v FROM {self.name} WHERE k = 0").rows) != [("x",)]:
            raise AssertionError(f"{self.name} gave {rows}")
        return time.time() - began

    def is_right(self) -> bool:
        keys = self._fleet.query(f"SELECT k FROM {self.name} ORDER BY k")["k"].to_pylist()
        return keys == list(range(len(self.seconds)))


def run_commits(options: Options) -> bool:
    """Many writers append single rows to one table of a warehouse; and a table of 2,000 commits beside a new one."""
    with open_site(options, tpc.tables("tpch", 0.01)) as site:
        root = site.s3.new_url() if site.s3 else site.scratch / "warehouse"
        with engines.open_holdfast(with_settings(options, catalog=f"w=warehouse:{root}"), site) as fleet:
            for slot in engines.slots(fleet, options):
                fleet.start_node(*slot)
            fleet.wait_ready()
            busy, old = Table(fleet, "busy"), Table(fleet, "old")
            report, trials = [_rate(options, busy)], {}
            if options.commits:
                # The table is aged without the store's latency, which would only make that take longer.
                site.set_latency(False)
                old.append_while(options.writers, lambda: len(old.seconds) < options.commits)
                site.set_latency(options.store == "cloud")
                trials["as written"] = _compare(options, fleet, old)
            if options.commits and not options.no_upkeep:
                for procedure in UPKEEP:
                    fleet.query(f"ALTER TABLE {old.name} EXECUTE {procedure}")
                trials["after upkeep"] = _compare(options, fleet, old)
            wrong = sum(not it.is_right() for it in (busy, old))
    publish(options.out, [*report, _table(trials), f"{wrong} tables with wrong rows"], trials | {"busy": busy.seconds})
    return not wrong


def _rate(options: Options, busy: Table) -> str:
    began = time.time()
    busy.append_while(options.writers, lambda: time.time() < began + options.seconds)
    rate = len(busy.seconds) / (time.time() - began)
    return f"{options.writers} writers: {rate:.1f} commits a second, each of {spread(busy.seconds)} s"


def _compare(options: Options, fleet: Holdfast, old: Table) -> dict[str, list[list[float]]]:
    """Times a new table and the old one in each run. A cold read is a new coordinator's first of its table."""
    new = Table(fleet, f"new_{len(old.seconds)}")
    new.append()
    reads = []
    for _ in range(options.runs):
        node = fleet.start_node("coordinator", 0)
        fleet.wait_ready()
        client = Client([node.url])
        client.query("SHOW TABLES FROM w.default")
        reads.append([it.read_one_row(client) for it in (new, old)])
        node.kill()
    return {"cold read": reads, "commit": [[it.append() for it in (new, old)] for _ in range(options.runs)]}


def _table(trials: dict[str, dict[str, list[list[float]]]]) -> str:
    rows = []
    for state, steps in trials.items():
        for step, runs in steps.items():
            new, old = map(list, zip(*runs, strict=True))
            rows.append(
                [state, step, spread(new), spread(old), f"{statistics.median(old) / statistics.median(new):.2f}"]
            )
    return table(["old table", "step", "new, s", "old, s", "old / new"], rows)
