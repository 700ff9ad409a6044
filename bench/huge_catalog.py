"""How long it takes to start a query on a table of millions of files, and what planning a huge one does to others."""

import contextlib
import datetime as dt
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness import Client, Cluster, QueryFailed
from harness.paths import DATA, build_once
from harness.system.process import memory_bytes

from . import huge_table
from .figures import percentile, publish, spread, table
from .options import Commands, Options, add_command, add_node_options

SMALL = "SELECT sum(n) FROM small"


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "huge-catalog", run)
    parser.add_argument("--files", type=int, default=16_000_000, help="over four years, partitioned by day")
    parser.add_argument("--days-per-manifest", type=int, default=1, help="13 gives manifests of several megabytes")
    parser.add_argument("--runs", type=int, default=3, help="each on a fresh cluster")
    add_node_options(parser, workers=4)


def run(options: Options) -> bool:
    """A one-day query, and then huge ones, on an Iceberg table whose manifests list millions of files."""

    def write(folder: Path) -> None:
        huge_table.write(folder / "events", options.files, options.days_per_manifest)
        (folder / "small").mkdir()
        pq.write_table(pa.table({"n": range(1000)}), folder / "small/0.parquet")

    tables = build_once(DATA / f"huge-{options.files}-{options.days_per_manifest}", write)
    rows_in_a_day = huge_table.files_per_day(options.files) * huge_table.ROWS_IN_REAL_FILE
    figures, faults = defaultdict(list), []
    for _ in range(options.runs):
        worker = {"cores": options.worker_cores, "memory": options.worker_memory}
        with (
            tempfile.TemporaryDirectory() as folder,
            Cluster(Path(folder), tables, binary=options.binary, worker=worker) as cluster,
        ):
            client, coordinator = cluster.start(workers=options.workers).client(), cluster.coordinators[0]
            for state in ("cold", "warm"):
                started, cpu = time.perf_counter(), coordinator.cpu_seconds()
                query = client.submit(_last_days(1))["id"]
                figures[f"one day, {state}: accepted, s"].append(time.perf_counter() - started)
                figures[f"one day, {state}: coordinator CPU until then, s"].append(coordinator.cpu_seconds() - cpu)
                client.wait_for(query, lambda status: status["stats"]["tasks_finished"] > 0)
                figures[f"one day, {state}: first task finished, s"].append(time.perf_counter() - started)
                if (rows := client.result(query).rows) != [(rows_in_a_day, rows_in_a_day)]:
                    faults.append(f"one day gave {rows}")
            figures["one day: coordinator's peak memory, MiB"].append(memory_bytes(coordinator.pid, "VmHWM") >> 20)

            _small_queries_during(lambda: time.sleep(2), client, figures, "nothing")
            for name, days in (("30 days", 30), ("all days, refused", huge_table.DAYS)):
                _small_queries_during(lambda days=days: _plan(cluster.client(), days), client, figures, name)
                figures[f"{name}: coordinator's peak memory, MiB"].append(memory_bytes(coordinator.pid, "VmHWM") >> 20)
    summary = table(["figure", f"median (range) of {options.runs} runs"], ([k, spread(v)] for k, v in figures.items()))
    heading = (
        f"{options.files:,} files, {options.days_per_manifest} days in a manifest; one machine, tables on its disk"
    )
    publish(options.out, [heading, summary, *(faults or ["every answer was right"])], figures)
    return not faults


def _last_days(days: int) -> str:
    end = huge_table.LAST_DAY + dt.timedelta(1)
    period = f"happened >= TIMESTAMP '{end - dt.timedelta(days)}' AND happened < TIMESTAMP '{end}'"
    return f"SELECT count(*), sum(lane) FROM events WHERE {period}"


def _plan(client: Client, days: int) -> None:
    """Most of the files do not exist, so the query is of no use once it has been accepted."""
    with contextlib.suppress(QueryFailed):
        client.cancel(client.submit(_last_days(days))["id"])


def _small_queries_during(work, client: Client, figures: dict[str, list], name: str) -> None:
    latencies, started = [], time.perf_counter()
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        while not working.done():
            before = time.perf_counter()
            client.query(SMALL, query_class="dashboard")
            latencies.append(1000 * (time.perf_counter() - before))
        working.result()
    figures[f"{name}: took, s"].append(time.perf_counter() - started)
    figures[f"{name}: small queries meanwhile, median ms"].append(percentile(latencies, 0.5))
    figures[f"{name}: small queries meanwhile, worst ms"].append(max(latencies))
