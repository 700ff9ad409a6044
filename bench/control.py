"""What the coordinators can bear: tasks a second, and takeovers."""

import itertools
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness import Client, Node
from harness.paths import DATA, build_once
from harness.services.etcd import Etcd
from harness.system.wire import Connections

from . import engines
from .cores import Cores
from .mix import add_data_options
from .options import Commands, Options, add_command, add_node_options, add_service_options, with_settings
from .site import open_site
from .targets import publish_figures

CRUMBS = 2000


def add_commands(commands: Commands) -> None:
    for name, run, coordinators in (
        ("task-rate", run_task_rate, 4),
        ("takeover", run_takeover, 3),
    ):
        parser = add_command(commands, name, run)
        parser.add_argument("--runs", type=int, default=3, help="each on a fresh fleet")
        parser.add_argument("--duration", type=float, default=10, help="seconds of load in each run")
        add_data_options(parser, 1)
        add_node_options(parser, workers=12, coordinators=coordinators)
        add_service_options(parser, ledger="etcd")


def run_task_rate(options: Options) -> bool:
    """Queries of 2,000 tasks of two rows each, on one coordinator and then on several. Each has one core."""
    folder = build_once(DATA / f"crumbs-{CRUMBS}", _write_crumbs)
    options = with_settings(options, split_bytes=1, single_task_bytes=0)
    figures = defaultdict(list)
    with open_site(options, folder) as site:
        for count in [1, options.coordinators] * options.runs:
            with engines.FLEETS["holdfast"](options, site) as fleet:
                for core in itertools.islice(
                    itertools.cycle(Cores(options.workers, options.worker_cores).spare), count
                ):
                    fleet.cluster.add_coordinator(cpus=[core])
                for slot in range(options.workers):
                    fleet.start_node("worker", slot)
                fleet.wait_ready()
                nodes = {"coordinator": fleet.cluster.coordinators, "worker": fleet.cluster.workers}
                _sum_crumbs(fleet.cluster.urls(), 1)
                cpu_before = {role: sum(node.cpu_seconds() for node in nodes[role]) for role in nodes}
                writes_before, started = etcd_revision(site.etcd), time.perf_counter()
                tasks = _sum_crumbs(fleet.cluster.urls(), options.duration)
                seconds = time.perf_counter() - started
                figures[f"{count} coordinators: tasks a second"].append(tasks / seconds)
                for role, before in cpu_before.items():
                    spent = sum(node.cpu_seconds() for node in nodes[role]) - before
                    figures[f"{count} coordinators: {role} CPU per task, µs"].append(1e6 * spent / tasks)
                writes = etcd_revision(site.etcd) - writes_before
                figures[f"{count} coordinators: etcd writes a second"].append(writes / seconds)
    return publish_figures(options, figures, [])


def _write_crumbs(folder: Path) -> None:
    (folder / "crumbs").mkdir(parents=True)
    for n in range(CRUMBS):
        pq.write_table(pa.table({"x": [n, n + 1]}), folder / "crumbs" / f"{n}.parquet")


def _sum_crumbs(urls: list[str], seconds: float) -> int:
    """Keeps four queries running on each coordinator, and returns how many tasks they had."""
    deadline = time.monotonic() + seconds

    def repeat(url: str) -> int:
        client, tasks = Client([url]), 0
        while time.monotonic() < deadline:
            result = client.query("SELECT sum(x) FROM crumbs")
            assert result.rows == [(CRUMBS**2,)], result.rows
            tasks += client.status(result.id)["stats"]["tasks_finished"]
        return tasks

    with ThreadPoolExecutor(4 * len(urls)) as pool:
        return sum(pool.map(repeat, urls * 4))


def run_takeover(options: Options) -> bool:
    """From a fault of the owner until another coordinator owns the query and has adopted its running task."""
    faults = {"notice": lambda node: node.notice(30), "kill -9": Node.kill, "silence": Node.vanish}
    figures = defaultdict(list)
    with (
        open_site(options, build_once(DATA / f"crumbs-{CRUMBS}", _write_crumbs)) as site,
        engines.start("holdfast", options, site) as fleet,
    ):
        for name in [*faults] * options.runs:
            status = fleet.client.submit("SELECT max(value % 7) FROM generate_series(1, 1000000000000)")
            query, owner = status["id"], fleet.cluster.node(status["owner"])
            fleet.client.wait_for(query, lambda status: status["stats"]["workers"])
            others = Client([url for url in fleet.cluster.urls() if url != owner.url])
            # A fault can come at any point between two beats.
            time.sleep(1 + random.random())
            started = time.perf_counter()
            faults[name](owner)
            others.wait_for(query, lambda now, was=owner.id: now["owner"] != was and now["stats"]["workers"])
            figures[f"{name}: s"].append(time.perf_counter() - started)
            figures[f"{name}: tasks run again"].append(others.cancel(query)["stats"]["tasks_rerun"])
            owner.kill()
            fleet.start_node("coordinator", 0)
    return publish_figures(options, figures, [])


def etcd_revision(etcd: Etcd) -> int:
    return int(etcd.members[0].status()["header"]["revision"])


def etcd_bytes_in_use(etcd: Etcd) -> int:
    """Not the size of the file, which also holds free pages that etcd will use again."""
    return int(_metric(etcd.members[0].url, "etcd_mvcc_db_total_size_in_use_in_bytes"))


def etcd_requests(etcd: Etcd) -> float:
    """Reads and writes, of all members."""
    return sum(_metric(member.url, "grpc_server_started_total") for member in etcd.members)


def _metric(url: str, name: str) -> float:
    """Summed over its labels."""
    lines = Connections().request("GET", url, "/metrics").body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))
