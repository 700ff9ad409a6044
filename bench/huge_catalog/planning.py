"""Queries on an Iceberg table that lists millions of files. Only those of its last day exist."""

import datetime as dt
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness import Client, Cluster
from harness.paths import DATA, build_once
from harness.system.process import memory_bytes

from .. import huge_table
from ..options import Options
from .rig import Report, cloud, nodes, workers_cpu_seconds

ALL_FILES = "SELECT sum(lane) FROM events"
SMALL = "SELECT sum(n) FROM small"
LIVE_SCANS, FILES_IN_LIVE_SCAN = 100, 82_000


def measure(options: Options, report: Report) -> None:
    def write(folder: Path) -> None:
        huge_table.write(folder / "events", options.files, options.days_per_manifest, sparse=False)
        (folder / "small").mkdir()
        pq.write_table(pa.table({"n": range(1000)}), folder / "small/0.parquet")

    tables = build_once(DATA / f"many-files-{options.files}-{options.days_per_manifest}", write)
    per_day = huge_table.files_per_day(options.files)
    with cloud(options, tables) as place:
        for _ in range(options.runs):
            with nodes(options, place) as cluster:
                _answers(cluster.start(1, options.workers), per_day, report)
            with nodes(options, place) as cluster:
                client = cluster.start(1, options.workers).client()
                with report.timed("metadata: a scan of all files is accepted by a cold coordinator", "0.5"):
                    client.submit(ALL_FILES)
            # The store keeps the reads of files that do not exist waiting, so these scans stay live.
            # A first acceptance then waits seconds for its sample of footers.
            place.proxy.hold("events/data/")
            with nodes(options, place) as cluster:
                _takeover(cluster.start(1, options.workers), "all files", ALL_FILES, report)
                _takeover(cluster, "one day", _last_days(1), report)
            with nodes(options, place) as cluster:
                _live_scans(cluster.start(1, options.workers), per_day, report)
            place.proxy.release()


def _answers(cluster: Cluster, per_day: int, report: Report) -> None:
    client, last_day = cluster.client(), per_day * huge_table.ROWS_IN_REAL_FILE
    rows = last_day + (huge_table.DAYS - 1) * per_day * huge_table.ROWS_IN_FILE
    end = dt.datetime.combine(huge_table.LAST_DAY, dt.time.max)
    with report.timed("metadata: LIMIT 10, cold", "1"):
        report.check("LIMIT 10", len(client.query("SELECT * FROM events LIMIT 10").rows), 10)
    with report.timed("metadata: count(*)", "1"):
        report.check("count(*)", client.query("SELECT count(*) FROM events").rows, [(rows,)])
    cpu_seconds = workers_cpu_seconds(cluster)
    with report.timed("metadata: a filter on a column that is no partition", "3"):
        report.check("the filter", client.query(f"{ALL_FILES} WHERE customer = -1").rows, [(None,)])
    each = (workers_cpu_seconds(cluster) - cpu_seconds) / (per_day * huge_table.DAYS)
    report.add("metadata: its CPU for each file, µs", each * 1e6)
    with report.timed("metadata: max of a column"):
        report.check("max", client.query("SELECT max(happened) FROM events").rows, [(end,)])


def _takeover(cluster: Cluster, name: str, sql: str, report: Report) -> None:
    client = cluster.client()
    query = client.submit(sql)["id"]
    owner = client.wait_for(query, lambda _: _is_scanning(client, query))["owner"]
    cluster.add_coordinator()
    cluster.wait_ready()
    with report.timed(f"metadata: a scan of {name} is taken over", "alike"):
        cluster.node(owner).kill()
        client.wait_for(query, lambda status: status["owner"] != owner)
    client.cancel(query)


def _live_scans(cluster: Cluster, per_day: int, report: Report) -> None:
    client, sql = cluster.client(), _last_days(-(-FILES_IN_LIVE_SCAN // per_day))
    idle = [_acceptance_ms(client) for _ in range(15)]
    report.add("metadata: a small query is accepted when idle, ms", statistics.median(idle))
    client.cancel(client.submit(sql)["id"])
    cpu_seconds = cluster.coordinators[0].cpu_seconds()
    with (
        report.timed(f"metadata: {LIVE_SCANS} scans of {FILES_IN_LIVE_SCAN:,} files are all accepted"),
        ThreadPoolExecutor(LIVE_SCANS) as pool,
    ):
        list(pool.map(lambda n: client.submit(sql, id=f"scan{n}"), range(LIVE_SCANS)))
    report.add("metadata: the coordinator's CPU until then, s", cluster.coordinators[0].cpu_seconds() - cpu_seconds)
    beside = [_acceptance_ms(client) for _ in range(50)]
    report.add("metadata: a small query is accepted beside them, ms", statistics.median(beside), "as when idle")
    report.add("metadata: of them have their tasks", sum(_is_scanning(client, f"scan{n}") for n in range(LIVE_SCANS)))
    report.add(
        "metadata: the coordinator's peak, MiB", memory_bytes(cluster.coordinators[0].pid, "VmHWM") >> 20, "1024"
    )


def _is_scanning(client: Client, query: str) -> bool:
    return any(
        "scan" in stage["label"] for stage in client.request("GET", f"/v1/queries/{query}/profile").json()["stages"]
    )


def _acceptance_ms(client: Client) -> float:
    started = time.perf_counter()
    client.submit(SMALL, query_class="dashboard")
    return 1000 * (time.perf_counter() - started)


def _last_days(days: int) -> str:
    return f"{ALL_FILES} WHERE happened >= TIMESTAMP '{huge_table.LAST_DAY - dt.timedelta(days - 1)}'"
