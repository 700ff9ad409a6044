"""Scans that really read very many small files."""

import os
from collections import defaultdict
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from harness import Client, Cluster
from harness.paths import DATA, build_once
from harness.system.process import memory_bytes
from harness.tables.small_files import SmallFiles

from ..options import Options
from .rig import Report, cloud, nodes

FILES_IN_PART = 1000
SUMS = "SELECT part, count(*), sum(id) FROM t GROUP BY part ORDER BY part"
PATIENCE_SECONDS = 900


def through_losses(options: Options, report: Report) -> None:
    """Half of the workers and the owner are killed while manifests are read, and again while files are."""
    table = SmallFiles(options.real_files // FILES_IN_PART, FILES_IN_PART, files_with_own_deletes=50)
    tables = build_once(DATA / f"small-files-{options.real_files}", lambda folder: table.write(folder / "t"))
    name, expected = f"{options.real_files:,} files with deletes, on disk", _sums(table)
    for _ in range(options.runs):
        with nodes(options, tables) as cluster:
            client = cluster.start(3, options.workers).client(patience=PATIENCE_SECONDS)
            with report.timed(f"{name}: a scan through two losses"):
                query = client.submit(SUMS)["id"]
                first = _after_tasks(client, query, 0)
                _lose_nodes(cluster, first["owner"])
                planning_tasks = first["stats"]["tasks"]
                later = _after_tasks(client, query, 2 * planning_tasks)
                _lose_nodes(cluster, later["owner"])
                report.check(name, client.result(query).rows, expected)
            report.add(f"{name}: tasks defined at the first loss", planning_tasks)
            report.add(f"{name}: tasks run again", client.status(query)["stats"]["tasks_rerun"])
            report.add(f"{name}: the last owner's peak, MiB", memory_bytes(cluster.coordinators[0].pid, "VmHWM") >> 20)


def small_files(options: Options, report: Report) -> None:
    """As many small files as a coordinator still lists itself, from a bucket."""
    table = SmallFiles(10, FILES_IN_PART, files_with_own_deletes=200)
    tables = build_once(DATA / "small-files-listed", lambda folder: table.write(folder / "t"))
    name, files = "10,000 small files and 2,020 of deletes, cold", len(list(tables.glob("t/data/*/*")))
    with cloud(options, tables) as place:
        for _ in range(options.runs):
            with nodes(options, place) as cluster:
                client, before = cluster.start(1, options.workers).client(), place.proxy.count("GET")
                with report.timed(name):
                    result = client.query(SUMS)
                report.check(name, result.rows, _sums(table))
                report.add(f"{name}: tasks", client.status(result.id)["stats"]["tasks"])
                report.add(f"{name}: requests for each", (place.proxy.count("GET") - before) / files)


def folder(options: Options, report: Report) -> None:
    """A plain folder, which is listed before its query is accepted."""
    parts = range(options.real_files // FILES_IN_PART)

    def write(tables: Path) -> None:
        for part in parts:
            (place := tables / f"t/part={part}").mkdir(parents=True)
            pq.write_table(pa.table({"id": [part]}), place / "0.parquet")
            for _ in range(1, FILES_IN_PART):
                os.link(f"{place}/0.parquet", f"{place}/{os.urandom(16).hex()}.parquet")

    tables, name = build_once(DATA / f"folder-{options.real_files}", write), f"a folder of {options.real_files:,} files"
    for _ in range(options.runs):
        with nodes(options, tables) as cluster:
            client = cluster.start(1, options.workers).client(patience=PATIENCE_SECONDS)
            with report.timed(f"{name}, on disk: accepted"):
                query = client.submit(SUMS)["id"]
            with report.timed(f"{name}: then scanned"):
                report.check(name, client.result(query).rows, [(it, FILES_IN_PART, it * FILES_IN_PART) for it in parts])
            report.add(f"{name}: the coordinator's peak, MiB", memory_bytes(cluster.coordinators[0].pid, "VmHWM") >> 20)


def _after_tasks(client: Client, query: str, tasks: int) -> Any:
    """The query's status, once more than so many tasks have finished."""
    return client.wait_for(query, lambda status: status["stats"]["tasks_finished"] > tasks)


def _lose_nodes(cluster: Cluster, owner: str) -> None:
    lost = cluster.workers[::2]
    for node in (cluster.node(owner), *lost):
        node.kill()
    for _ in lost:
        cluster.add_worker()


def _sums(table: SmallFiles) -> list[tuple[int, int, int]]:
    ids = defaultdict(list)
    for id, part in table.rows():
        ids[part].append(id)
    return [(part, len(found), sum(found)) for part, found in ids.items()]
