"""What needs the project's Python packages: making the kit, checking answers, and the fleet on one machine."""

import asyncio
import functools
import shutil
import statistics
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb

from harness import go, paths

from ..counters import node_metrics
from ..figures import publish, spread, table
from ..freight.tables import write_tables
from ..options import Commands, Options, absolute, add_command, names
from . import largest_report, report
from .layout import Layout
from .load import Load, Mix, Record
from .machine import Machine
from .meter import Meter
from .queries import Query

ACTIVE_WORKERS = 'holdfast_workers{state="active"}'


def add_commands(commands: Commands) -> None:
    add = add_command(commands, "fleet-kit", run_kit).add_argument
    add("kit", type=absolute, help="the folder to fill")
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--no-tables", action="store_true", help="for fleet-mix, whose machines make their own")
    add("--largest", type=float, nargs="?", const=1, metavar="SCALE", help="with the tables of the largest query")

    add = add_command(commands, "fleet-report", run_report).add_argument
    add("results", type=absolute, help="a folder that has those of all machines below it")

    add = add_command(commands, "fleet-slope", run_slope).add_argument
    add("query", choices=["broadcast", "shuffle"])
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--workers", type=names, default="25,200", help="the sizes of the fleet")
    add("--runs", type=int, default=3, help="on each, after one that is not counted")
    add("--address", default="127.0.8.1", help="a loopback address on which nothing else listens")


def run_kit(options: Options) -> bool:
    """Gathers the programs and the tables that each machine of a large fleet needs."""
    if options.no_tables:
        _add_programs(options.kit, options.binary)
    else:
        _fill_kit(options.kit, options.binary, options.largest)
    return True


def run_report(options: Options) -> bool:
    """Checks every answer of a run on a large fleet, and gives each phase's latencies and costs."""
    if any(options.results.rglob("largest-*.jsonl")):
        return largest_report.report(options.results, options.out)
    records = [record for file in report.read_lines(options.results, "load-*.jsonl") for record in file]
    costs = report.costs(records, report.read_lines(options.results, "meter-*.jsonl"))
    wrong = _wrong_answers(records)
    checked = f"{sum('rows' in record for record in records)} answers checked, {len(wrong)} wrong"
    publish(options.out, [report.latencies(records), costs, *wrong[:10], checked], {"wrong": wrong})
    return not wrong


def run_slope(options: Options) -> bool:
    """What does the same query cost on more workers, which share this machine's cores?"""
    runs = {}
    with tempfile.TemporaryDirectory() as folder:
        _fill_kit(Path(folder), options.binary)
        for workers in map(int, options.workers):
            runs[workers] = _measure(options, Path(folder), workers)
    rows = [[size, *(spread([run[it] for run in its]) for it in ("seconds", "cpu_s"))] for size, its in runs.items()]
    smallest, *_, largest = runs.values()
    ratios = [
        statistics.median(run[it] for run in largest) / statistics.median(run[it] for run in smallest)
        for it in ("seconds", "cpu_s")
    ]
    wrong = _wrong_answers([run for its in runs.values() for run in its])
    summary = "The largest fleet over the smallest: time {:.2f}, CPU {:.2f}".format(*ratios)
    publish(options.out, [table(["workers", "seconds", "workers' CPU s over idle"], rows), *wrong, summary], runs)
    return not wrong


def _measure(options: Options, kit: Path, workers: int) -> list[Record]:
    """The broadcast joins 160 million rows to 3 MB, over links of 50 MB/s. The shuffle moves 1 GB."""
    copies, link = (32, ["--bandwidth", "50MB"]) if options.query == "broadcast" else (4, [])
    here = options.address
    layout = Layout(
        *(here, here, [here], [here], [here]),
        *(str(kit), str(kit / "run"), str(options.out)),
        bind=here,
        copies=copies,
        # Hundreds of workers take turns at the cores, and must not be taken for dead meanwhile.
        coordinator_options=["--suspect-after-ms", "8000"],
        worker_options=["--cores", "1", "--memory", "600MiB", "--cache-disk", "0", *link],
    )
    machine = Machine(layout, here)
    meter, runs = Meter(machine), []
    try:
        machine.up()
        machine.resize(workers, workers / 100)
        deadline = time.time() + 120
        while node_metrics(machine.stable_url).get(ACTIVE_WORKERS, 0) < workers:
            if time.time() > deadline:
                shutil.copytree(machine.processes.logs, options.out / "logs", dirs_exist_ok=True)
                raise SystemExit(f"the workers did not join: see {options.out / 'logs'}")
            time.sleep(0.5)
        time.sleep(3)
        before = meter.read()
        time.sleep(5)
        idle_cores = (meter.read()["worker_cpu_s"] - before["worker_cpu_s"]) / 5
        for _ in range(options.runs + 1):
            before, mix = meter.read(), Mix(0, large=(options.query,), large_copies=copies)
            [run] = asyncio.run(Load(layout, f"{workers}-workers").play(mix, time.time()))
            if "rows" not in run:
                raise SystemExit(f"the query failed: {run['errors']}")
            after = meter.read()
            idle = idle_cores * (after["time"] - before["time"])
            runs.append(run | {"cpu_s": after["worker_cpu_s"] - before["worker_cpu_s"] - idle})
    finally:
        machine.down()
    return runs[1:]


def _tables() -> Path:
    def build(folder: Path) -> None:
        write_tables(folder, 0.5, 1, without=["tracking_events"], layout="lake")

    return paths.build_once(paths.DATA / "freight-fleet", build)


def _fill_kit(kit: Path, binary: Path, largest_scale: float | None = None) -> None:
    if largest_scale:
        for name in ("lineitem", "orders"):
            shutil.copytree(largest_report.tables(largest_scale) / name, kit / "tables" / name, dirs_exist_ok=True)
        (kit / "scale").write_text(str(largest_scale))
    else:
        shutil.copytree(_tables(), kit / "tables", dirs_exist_ok=True)
    _add_programs(kit, binary)


def _add_programs(kit: Path, binary: Path) -> None:
    kit.mkdir(parents=True, exist_ok=True)
    shutil.copy(binary, kit / "holdfast")
    shutil.copy(paths.tool("etcd"), kit / "etcd")
    go.run("build", "-o", kit / "store", Path(__file__).with_name("store.go"))


def _wrong_answers(records: list[Record]) -> list[str]:
    db = duckdb.connect()
    for name in ("customers", "lanes"):
        db.execute(f"CREATE TABLE {name} AS FROM '{_tables()}/{name}/*.parquet'")
    for name in ("shipments", "invoices"):
        db.execute(f"CREATE TABLE one_{name} AS SELECT *, 1::BIGINT AS copy FROM '{_tables()}/{name}/*.parquet'")

    @functools.cache
    def answer(query: Query) -> tuple[list[str], list[Any]]:
        result = db.execute(query.sql)
        return [column[0] for column in result.description], result.fetchall()

    wrong = []
    for record in records:
        if "rows" in record:
            query = Query(**record["query"])
            columns, rows = answer(query.over_one_copy)
            if _comparable([query.scale(columns, row) for row in rows]) != _comparable(record["rows"]):
                wrong.append(f"WRONG: {query}")
    return wrong


def _comparable(rows: list[list[Any]]) -> list[list[str]]:
    """In any order, and with a number the same whether JSON gave it as a number or as text."""

    def plain(value: Any) -> str:
        is_number = str(value).lstrip("-").replace(".", "", 1).isdigit()
        return str(Decimal(str(value)).normalize() if is_number else value)

    return sorted([plain(value) for value in row] for row in rows)
