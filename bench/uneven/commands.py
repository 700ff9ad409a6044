"""What slow, late and lost workers cost a query. The links are the limit, so the runs need little CPU time."""

import argparse
import contextlib
import math
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from typing import Any

from harness import Node

from .. import churn
from ..cold.measure import NO_CACHES
from ..engines.holdfast import Holdfast, open_holdfast
from ..figures import publish
from ..options import Commands, Options, add_calm_fleet_options, add_command, changed, names
from ..reclaimer import Reclaimer
from ..site import open_site
from . import workload
from .traffic import Traffic

# Tasks are scaled down with the links, so that each takes seconds and each slot gets several.
SMALL_TASKS = {"split_bytes": "16MiB", "partition_bytes": "16MiB"}
LONGEST_CHURN_SECONDS = 1200


def add_commands(commands: Commands) -> None:
    _add_options(add_command(commands, "scan-tail", run_scan_tail), workers=8, links="200,160,120,100,80,60,40,20")

    parser = add_command(commands, "late-workers", run_late_workers)
    _add_options(parser, workers=8, links="120")
    parser.set_defaults(worker_cores=1)
    parser.add_argument("--early", type=int, default=1, help="how many workers are there from the start")
    parser.add_argument("--after", type=float, default=2, help="the seconds after which the others start")

    parser = add_command(commands, "shuffle-tails", run_shuffle_tails)
    _add_options(parser, workers=8, links="800,600,500,400,400,300,200,150")
    parser.add_argument("--rounds", type=int, default=3, help="how often every row is shuffled")

    parser = add_command(commands, "shuffle-churn", run_shuffle_churn)
    _add_options(parser, workers=16, links="100,150,200")
    parser.set_defaults(worker_cores=1, worker_memory="2GiB")
    parser.add_argument("--rounds", type=int, default=3, help="how often every row is shuffled")
    parser.add_argument("--profile", choices=churn.PROFILES, default="large-fleet", help="the churn")
    parser.add_argument("--seed", type=int, default=1, help="of the churn")


def _add_options(parser: argparse.ArgumentParser, *, workers: int, links: str) -> None:
    add_calm_fleet_options(parser, ledger="folder", store="s3", workers=workers)
    parser.add_argument("--links", type=names, default=links, help="Mbit/s each way, dealt to the workers in turn")
    parser.add_argument("--files", type=int, default=64, help="the size of the table, in files of 16 MB")


@dataclass(frozen=True)
class Run:
    """One execution of a query. `began` is a Unix time."""

    began: float
    seconds: float
    is_right: bool
    stats: dict[str, Any]
    stages: list[dict[str, Any]]
    attempts: list[dict[str, Any]]
    marks: list[dict[str, Any]]

    def __str__(self) -> str:
        tasks = f"{self.stats['tasks']} tasks, {self.stats['tasks_rerun']} run again"
        return f"{self.seconds:.2f} s ({tasks}, {'right' if self.is_right else 'WRONG'})"


class Rig:
    """A coordinator and the table, to which workers with capped links are added."""

    def __init__(self, options: Options, engine: Holdfast) -> None:
        self.engine, self._folder = engine, workload.tables(options.files)
        self._mbit = [int(options.links[slot % len(options.links)]) for slot in range(options.workers)]
        self.bytes_per_s = [mbit * 1e6 / 8 for mbit in self._mbit]
        self.table_bytes = sum(file.stat().st_size for file in self._folder.rglob("*.parquet"))

    def start_worker(self, slot: int) -> Node:
        node = self.engine.start_node("worker", slot)
        assert node.host
        node.host.cap_bandwidth(self._mbit[slot])
        return node

    def run(self, sql: str) -> Run:
        client, began = self.engine.client, time.time()
        query = client.submit(sql)["id"]
        rows = client.result(query).rows
        seconds, profile = time.time() - began, client.profile(query)
        is_right = rows == workload.answer(self._folder, sql)
        attempts = [asdict(it) for it in profile.attempts]
        return Run(began, seconds, is_right, profile.stats, profile.stages, attempts, profile.marks)


@contextlib.contextmanager
def _open_rig(options: Options, settings: dict[str, str]) -> Iterator[Rig]:
    options = changed(options, set=[*settings.items(), *options.set])
    options = changed(options, worker_set=[*NO_CACHES.items(), *options.worker_set])
    with open_site(options, workload.tables(options.files), hosts=True) as site, open_holdfast(options, site) as engine:
        engine.start_node("coordinator", 0)
        yield Rig(options, engine)


def run_scan_tail(options: Options) -> bool:
    """A cold scan on workers with uneven links, over the time that all links together need. Needs root."""
    with _open_rig(options, SMALL_TASKS) as rig:
        for slot in range(options.workers):
            rig.start_worker(slot)
        rig.engine.wait_ready()
        run = rig.run(workload.SCAN)
    floor = rig.table_bytes / sum(rig.bytes_per_s)
    publish(options.out, [f"scan-tail: {run}, floor {floor:.2f} s, {run.seconds / floor:.3f}x the floor"], asdict(run))
    return run.is_right


def run_late_workers(options: Options) -> bool:
    """A cold scan that most workers join after it has begun, over the time that their links need. Needs root."""
    with _open_rig(options, {}) as rig, ThreadPoolExecutor(options.workers) as pool:

        def join_late(slot: int) -> float:
            time.sleep(options.after)
            rig.start_worker(slot)
            return time.time()

        for slot in range(options.early):
            rig.start_worker(slot)
        rig.engine.wait_ready()
        joins = pool.map(join_late, range(options.early, options.workers))
        run = rig.run(workload.SCAN)
        absences = [min(joined - run.began, run.seconds) for joined in joins]
    missed_bytes = sum(seconds * rate for seconds, rate in zip(absences, rig.bytes_per_s[options.early :], strict=True))
    ideal = (rig.table_bytes + missed_bytes) / sum(rig.bytes_per_s)
    used = len({it["worker"] for it in run.attempts if it["stage"] == 0 and it["end"] == "won"})
    figures = f"{used} of {options.workers} workers used, ideal {ideal:.2f} s, {run.seconds / ideal:.3f}x the ideal"
    publish(options.out, [f"late-workers: {run}, {figures}"], asdict(run))
    return run.is_right


def run_shuffle_tails(options: Options) -> bool:
    """A calm chain of shuffles on very uneven links, in which each stage has a tail. Needs root."""
    with _open_rig(options, SMALL_TASKS) as rig:
        for slot in range(options.workers):
            rig.start_worker(slot)
        rig.engine.wait_ready()
        run = rig.run(workload.shuffles(options.rounds))
    publish(options.out, [f"shuffle-tails: {run}"], asdict(run))
    return run.is_right


def run_shuffle_churn(options: Options) -> bool:
    """A chain of shuffles on uneven links, calm and then under churn, with its longest standstill. Needs root."""
    sql, slots = workload.shuffles(options.rounds), [("worker", slot) for slot in range(options.workers)]
    faults = churn.schedule(options.profile, churn.Span(options.workers, 0, LONGEST_CHURN_SECONDS), options.seed)
    with _open_rig(options, SMALL_TASKS) as rig, Reclaimer(lambda _, slot: rig.start_worker(slot), slots) as reclaimer:
        rig.engine.wait_ready()
        with Traffic(rig.engine.cluster, sum(rig.bytes_per_s)) as calm_traffic:
            calm = rig.run(sql)
        reclaimer.start = time.time()
        reclaimer.play(faults)
        with Traffic(rig.engine.cluster, sum(rig.bytes_per_s)) as traffic:
            run = rig.run(sql)
    faults = [fault for fault in faults if fault.at < run.seconds]
    # A worker counts as missing from its notice, since it takes no new task after that.
    missed_bytes = sum((min(fault.over, run.seconds) - fault.at) * rig.bytes_per_s[fault.slot] for fault in faults)
    ideal = calm.seconds / (1 - missed_bytes / sum(rig.bytes_per_s) / run.seconds)
    losses = [run.began + fault.at for fault in faults if fault.kind == "vanish"]
    standstill = traffic.longest_standstill(since=min(losses, default=math.inf))
    figures = (
        f"shuffle-churn: calm {calm}, {options.profile} {run}, {run.seconds / ideal:.3f}x the ideal, "
        f"standstill {standstill:.1f} s after {len(losses)} silent losses "
        f"({calm_traffic.longest_standstill():.1f} s when calm)"
    )
    runs = {
        "calm": {**asdict(calm), "traffic": calm_traffic.samples},
        "churn": {**asdict(run), "traffic": traffic.samples},
    }
    publish(options.out, [figures], {**runs, "faults": reclaimer.played})
    return calm.is_right and run.is_right
