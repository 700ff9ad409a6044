"""What writing a table costs, beside DuckDB's writing the same rows as Parquet, with the same codec and cores."""

import random
import statistics
import tempfile
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import duckdb

from harness import Client, tpc

from . import churn, engines
from .cores import Cores
from .directory import Directory
from .figures import publish, spread, table
from .options import (
    Commands,
    Options,
    absolute,
    add_command,
    add_node_options,
    add_service_options,
    names,
    with_settings,
)
from .reclaimer import Reclaimer
from .site import Site, open_site

DIGEST = """
    SELECT count(*), sum(l_extendedprice), sum(hash(l_orderkey, l_linenumber, l_comment, l_shipdate))
    FROM read_parquet(?)
"""


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "write", run_write)
    add = parser.add_argument
    add("--scale", type=float, default=10, help="of TPC-H")
    add("--tables", type=absolute, help="a folder with a table lineitem, in place of the generated one")
    add("--cases", type=names, default="duckdb,harsh,vanish", help="any of duckdb, harsh, vanish, partitioned")
    add("--runs", type=int, default=3, help="of each case, in turn with calm runs")
    add_node_options(parser, coordinators=2)
    add_service_options(parser)


def run_write(options: Options) -> bool:
    """CREATE TABLE AS of TPC-H's lineitem, into a warehouse on disk: calm, under churn, and by DuckDB."""
    folder = options.tables or tpc.tables("tpch", options.scale)
    expected, trials = duckdb.execute(DIGEST, [f"{folder}/lineitem/*.parquet"]).fetchall(), defaultdict(list)
    with open_site(options, folder) as site:
        for run in range(options.runs):
            for case in ("calm", *options.cases):
                with tempfile.TemporaryDirectory(dir=site.scratch) as out:
                    if case == "duckdb":
                        trial, files = _by_duckdb(options, site, Path(out))
                    else:
                        faults = faults_within(case, options, run, trials["calm"])
                        trial, files = _by_holdfast(options, site, Path(out), case, faults)
                    digest = duckdb.execute(DIGEST, [files]).fetchall()
                    trial |= {"files": len(files), "mb": sum(Path(file).stat().st_size for file in files) / 1e6}
                trials[case].append(trial | {"right": digest == expected})
                print(f"run {run + 1}, {case}: {trials[case][-1]}")
    calm = statistics.median(trial["seconds"] for trial in trials["calm"])
    rows = [
        [case, spread([it["seconds"] for it in its]), spread([it["seconds"] / calm for it in its])]
        + [spread([it[name] for it in its], 0) for name in ("cpu_seconds", "files", "mb", "faults", "rerun")]
        for case, its in trials.items()
    ]
    wrong = sum(not trial["right"] for its in trials.values() for trial in its)
    report = [
        f"{Cores(options.workers, options.worker_cores).describe()}; median (range) of {options.runs} runs",
        table(["case", "seconds", "/ calm", "CPU s", "files", "MB", "faults", "tasks run again"], rows),
        f"{wrong} tables with wrong rows",
    ]
    publish(options.out, report, trials)
    return not wrong


def faults_within(case: str, options: Options, run: int, calm: list[dict]) -> list[churn.Fault]:
    """A write is over between two faults of `harsh`, so its schedule is shifted until one falls within the write."""
    if case not in ("harsh", "vanish"):
        return []
    moment = calm[-1]["seconds"] * random.Random(run).uniform(0.1, 0.9)
    if case == "vanish":
        return [churn.Fault("vanish", refill=4, at=moment)]
    faults = churn.schedule("harsh", churn.Span(options.workers, options.coordinators, 1800), run)
    shift = next(fault.at for fault in faults if fault.role == "worker") - moment
    return [replace(fault, at=fault.at - shift) for fault in faults if fault.at >= shift]


def _by_holdfast(
    options: Options, site: Site, out: Path, case: str, faults: list[churn.Fault]
) -> tuple[dict, list[str]]:
    partitioning = "WITH (partitioning = ARRAY['month(l_shipdate)'])" * (case == "partitioned")
    with engines.open_holdfast(with_settings(options, catalog=f"local=warehouse:{out}"), site) as fleet:
        reclaimer = Reclaimer(fleet.start_node, engines.slots(fleet, options))
        fleet.wait_ready()
        with reclaimer, Directory(fleet.cluster.urls()) as directory:
            client, cpu_seconds, reclaimer.start = Client(directory.urls), fleet.cpu_seconds(), time.time()
            reclaimer.play(faults)
            result = client.query(f"CREATE TABLE local.default.t {partitioning} AS SELECT * FROM lineitem")
            trial = {"seconds": time.time() - reclaimer.start, "cpu_seconds": fleet.cpu_seconds() - cpu_seconds}
            trial["faults"] = len(reclaimer.played)
            files = client.query('SELECT file_path FROM local.default."t$files"').rows
            trial["rerun"] = client.status(result.id)["stats"]["tasks_rerun"]
    return trial, [file.removeprefix("file://") for (file,) in files]


def _by_duckdb(options: Options, site: Site, out: Path) -> tuple[dict, list[str]]:
    """With a file for each thread, which is its quickest way."""
    with engines.start("duckdb", options, site) as engine:
        started, cpu_seconds = time.time(), engine.cpu_seconds()
        engine.execute(
            f"COPY lineitem TO '{out}/t' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PER_THREAD_OUTPUT)"
        )
        trial = {"seconds": time.time() - started, "cpu_seconds": engine.cpu_seconds() - cpu_seconds}
    return trial | {"faults": 0, "rerun": 0}, [str(file) for file in out.glob("t/*.parquet")]
