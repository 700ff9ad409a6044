"""The day, shortened, on real processes; and the same day as a script for the simulator."""

import contextlib
import json
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa

from harness import Client, Cluster
from harness.services.s3 import s3_env
from harness.system.process import free_port
from harness.system.wire import Response

from .. import load
from ..figures import percentile
from ..freight.answers import Answer
from ..freight.queries import Query, Templates
from ..options import Options
from .cloud import MEAN_CORES, POOLS, Cloud, Policy
from .figures import CLASSES, Day

# Which are working hours. The fourth has no spot machines.
HOURS = (False, False, True, True, True, False)
NO_SPOT_HOUR = 3
# Each class's part of a working hour's CPU time.
SHARES = {"adhoc": 0.3, "long": 0.7}
# For each core of the largest fleet. They come in every hour, within a twelfth of it.
DASHBOARDS = 5
# So that a stage has many more tasks than a worker has cores, as the customer's have.
SMALL_TASKS = {"split_bytes": "1MiB", "partition_bytes": "1MiB", "single_task_bytes": "1MiB"}


@dataclass(frozen=True)
class Cost:
    """Of one template, alone on the largest fleet."""

    cpu_seconds: float
    profile: dict


class _CountingClient(Client):
    def __init__(self, cluster: Cluster):
        super().__init__(cluster.urls)
        self.accepted: set[str] = set()
        self.refused: set[str] = set()

    def request(self, method: str, path: str, *arguments: Any, **options: Any) -> Response:
        response = super().request(method, path, *arguments, **options)
        if method == "PUT" and response.status < 500:
            (self.refused if response.status == 429 else self.accepted).add(path.rpartition("/")[2])
        return response


@contextlib.contextmanager
def _cluster(options: Options, tables: Path, name: str) -> Iterator[Cluster]:
    settings = {
        "max_workers": options.cores // MEAN_CORES,
        "worker_start_seconds": options.start_seconds,
        "burst_period_seconds": options.hour_seconds,
    }
    usage = subprocess.run([options.binary, "coordinator", "--help"], capture_output=True, text=True, check=True).stdout
    known = {name: value for name, value in settings.items() if f"--{name.replace('_', '-')}" in usage}
    coordinator = known | SMALL_TASKS | dict(options.set)
    env = s3_env(f"http://127.0.0.1:{free_port()}")
    with tempfile.TemporaryDirectory() as folder:
        try:
            with Cluster(Path(folder), tables, binary=options.binary, env=env, coordinator=coordinator) as cluster:
                cluster.settings["worker"].update(options.worker_set)
                yield cluster.start(coordinators=2, workers=0)
        finally:
            shutil.copytree(Path(folder, "logs"), options.out / "logs" / name, dirs_exist_ok=True)


def measure_costs(options: Options, tables: Path, templates: Templates) -> dict[str, Cost]:
    costs = {}
    with _cluster(options, tables, "costs") as cluster:
        for cores, share in POOLS.items():
            for _ in range(round(options.cores * share / cores)):
                cluster.add_worker(cores=cores)
        cluster.wait_ready()
        client = cluster.client()
        for kind in CLASSES:
            for query in (templates.query(kind, number) for number in range(2 * len(templates.by_kind[kind]))):
                client.result(query_id := client.submit(query.sql)["id"])
                profile = client.profile(query_id)
                costs[query.template] = Cost(profile.stats["cpu_ms"] / 1000, profile.body)
    return costs


def arrivals(options: Options, templates: Templates, costs: dict[str, Cost]) -> list[load.Arrival]:
    draw, hour, planned = random.Random(f"{options.seed} day"), options.hour_seconds, []
    for kind in CLASSES:
        mean = sum(costs[it.__name__].cpu_seconds for it in templates.by_kind[kind]) / len(templates.by_kind[kind])
        times = []
        for number, is_working in enumerate(HOURS):
            first, last = (0.5, 0.5 + 1 / 12) if kind == "dashboard" else (0, 1)
            work = is_working * options.busy * hour
            count = options.cores * (DASHBOARDS if kind == "dashboard" else work * SHARES[kind] / mean)
            times += [(number + draw.uniform(first, last)) * hour for _ in range(round(count))]
        planned += [load.Arrival(at, templates.query(kind, number)) for number, at in enumerate(times)]
    return sorted(planned, key=lambda arrival: arrival.at)


def policy(options: Options, least: int) -> Policy:
    no_spot = (NO_SPOT_HOUR * options.hour_seconds, (NO_SPOT_HOUR + 1) * options.hour_seconds)
    hold = options.hold_seconds * options.start_seconds / 90
    return Policy(least, options.cores, options.start_seconds, no_spot, hold, options.shrink_percent / 100)


def _label(options: Options, kind: str, at: float) -> str:
    """The first burst is unforeseen. As 1 of 24 it is beyond a whole day's p95, so it is kept out of this day's."""
    return "first" if at < options.hour_seconds else kind


def play(options: Options, tables: Path, planned: list[load.Arrival], least: int) -> tuple[Day, list[Answer], list]:
    """Returns the day's figures, its answers, and the timeline of its fleet."""
    with _cluster(options, tables, f"least-{least}") as cluster:
        client, cloud = _CountingClient(cluster), Cloud(cluster, policy(options, least), options.seed)
        send, failures = load.holdfast_sender(client), []

        def send_and_note(query: Query, accepted: Callable[[], None]) -> pa.Table:
            try:
                return send(query, accepted)
            except Exception as error:
                failures.append(error)
                raise

        with cloud:
            cloud.begin = time.time() + 2 * options.start_seconds
            outcomes, answers = load.play(planned, send_and_note, start=cloud.begin, grace=300)
            time.sleep(max(cloud.begin + len(HOURS) * options.hour_seconds - time.time(), 0))
        won_ms = sum(client.status(query)["stats"]["cpu_ms"] for query in client.accepted)
    seconds = {kind: [it.seconds for it in outcomes if _label(options, it.kind, it.at) == kind] for kind in CLASSES}
    day = Day(
        cloud.paid_seconds["spot"] / 3600,
        cloud.paid_seconds["on_demand"] / 3600,
        won_ms / 3600e3,
        p95={kind: percentile(its, 0.95) for kind, its in seconds.items()},
        queries=len(planned),
        refused=len(client.refused),
        failed=max(len(failures), len(planned) - len(answers)),
    )
    return day, answers, cloud.timeline


def write_script(options: Options, planned: list[load.Arrival], costs: dict[str, Cost]) -> Path:
    """The simulator gets the arrivals and each template's profile on an idle fleet, and nothing of the day's run."""
    stages = {}
    for template, cost in costs.items():
        (file := options.out / f"{template}.profile.json").write_text(json.dumps(cost.profile))
        stages[template] = subprocess.check_output([options.simulator, "stages", file], text=True)
    its, lead = policy(options, 0), 2 * options.start_seconds
    lines = [
        f"set slots={MEAN_CORES} max-workers={options.cores // MEAN_CORES} worker-start={its.start}s"
        f" burst-period={options.hour_seconds}s store-delay=1ms check-invariants=false",
        "coordinators 2 stable=2",
        f"autoscale {its.most} least=$least start={its.start}s sync={its.shortened(15)}s hold={its.hold}s"
        f" churn={its.shortened(600)}s no-spot-from={lead + its.no_spot[0]}s no-spot-for={options.hour_seconds}s",
        f"wait {lead}s",
    ]
    before = 0.0
    for arrival in planned:
        query = arrival.query
        query_class = "dashboard" if query.kind == "dashboard" else "adhoc"
        label, user = _label(options, query.kind, arrival.at), list(costs).index(query.template)
        lines += [f"wait {arrival.at - before:.6f}s", stages[query.template].strip()]
        lines += [f"submit label={label} class={query_class} user={user}"]
        before = arrival.at
    lines += [f"wait {len(HOURS) * options.hour_seconds - before:.6f}s", "until ended"]
    (script := options.out / "day.txt").write_text("\n".join(lines) + "\n")
    return script
