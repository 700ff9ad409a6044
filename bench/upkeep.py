"""Whether a table that is fed without end, and that the cluster tends by itself, stays as it was when it was young."""

import statistics
import time
from pathlib import Path

from harness import tpc
from harness.workloads.upkeep import files_and_snapshots, tended

from . import engines
from .commits import Table
from .engines.holdfast import Holdfast
from .figures import publish, table
from .options import Commands, Options, add_command, add_node_options, add_service_options, with_settings
from .site import open_site

FIGURES = ["a commit, ms", "a tile, ms", "metadata, MB", "files", "snapshots", "CPU for a commit, ms"]


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "upkeep", run_upkeep)
    add = parser.add_argument
    add("--commits", type=int, default=20_000, help="that the table gets")
    add("--every", type=float, default=0.25, help="seconds from one commit to the next")
    add("--snapshots", type=int, default=200, help="that the table's age keeps at that pace")
    add("--window", type=int, default=200, help="commits that each line of the report is of")
    add("--no-upkeep", action="store_true", help="leave auto_upkeep off")
    add_node_options(parser, workers=1, coordinators=2)
    add_service_options(parser, ledger="etcd", store="folder")


def _bytes_below(folder: Path) -> int:
    """Files come and go meanwhile."""
    total = 0
    for file in folder.glob("*/*/metadata/*"):
        try:
            total += file.stat().st_size
        except FileNotFoundError:
            continue
    return total


def _feed(options: Options, fleet: Holdfast, fed: Table, warehouse: Path) -> list[float]:
    """One window of commits, with a tile after every fifth. Returns the `FIGURES`, as medians where they vary."""
    samples, client = [], fleet.cluster.client()
    cpu_before, began = sum(it.cpu_seconds() for it in fleet.cluster.nodes), time.time()
    for number in range(options.window):
        time.sleep(max(0, began + number * options.every - time.time()))
        fed.append(number)
        if number % 5 == 0:
            asked = time.time()
            rows = client.query(f"SELECT v, count(*), sum(k % 7) FROM {fed.name} GROUP BY v").rows
            tile_s = time.time() - asked
            if rows != [("x", len(fed.seconds), sum(k % 7 for k in range(len(fed.seconds))))]:
                raise AssertionError(f"{fed.name} gave {rows}")
            samples.append((1000 * tile_s, _bytes_below(warehouse) / 1e6, *files_and_snapshots(client, fed.name)))
    cpu_s = sum(it.cpu_seconds() for it in fleet.cluster.nodes) - cpu_before
    commit_ms = 1000 * statistics.median(fed.seconds[-options.window :])
    return [commit_ms, *map(statistics.median, zip(*samples, strict=True)), 1000 * cpu_s / options.window]


def run_upkeep(options: Options) -> bool:
    """A table of a warehouse gets thousands of small commits. Does a commit, a tile or its metadata grow?"""
    with open_site(options, tpc.tables("tpch", 0.01)) as site:
        warehouse = site.scratch / "warehouse"
        # The commits come sooner than real ones, and so do the sweeps.
        settings = with_settings(options, catalog=f"w=warehouse:{warehouse}", sweep_seconds=2)
        with engines.open_holdfast(settings, site) as fleet:
            for slot in engines.slots(fleet, options):
                fleet.start_node(*slot)
            fleet.wait_ready()
            fed, age_ms = Table(fleet, "fed"), int(1000 * options.snapshots * options.every)
            if not options.no_upkeep:
                fleet.query(f"ALTER TABLE {fed.name} SET PROPERTIES {tended(age_ms)}")
            windows = {}
            while len(fed.seconds) < options.commits:
                figures = _feed(options, fleet, fed, warehouse)
                windows[len(fed.seconds)] = figures
                print(len(fed.seconds), *(f"{it:.1f}" for it in figures))
            is_right = fed.is_right()
    rows = [[commits, *(f"{it:.1f}" for it in figures)] for commits, figures in windows.items()]
    publish(options.out, [table(["commits", *FIGURES], rows)], {"windows": windows, "is_right": is_right})
    return is_right
