"""One cold query, again and again, on real machines that are being reclaimed.

Each worker's machine and the client compute the same faults from the same seed, and each machine plays its own.
"""

import contextlib
import json
import os
import signal
import socket
import statistics
import time
from dataclasses import asdict

from harness import Client, Cluster

from .. import churn
from ..engines.holdfast import Holdfast
from ..figures import publish, table
from ..options import Commands, Options, absolute, add_command, add_node_options, names
from ..reclaimer import Reclaimer
from . import many_machines, measure
from .one_machine import add_table_options


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "cold-worker", run_worker)
    _add_churn_options(parser)
    add_node_options(parser, workers=1, coordinators=0)
    parser.set_defaults(worker_cores=len(os.sched_getaffinity(0)), worker_memory="14GiB")
    add = parser.add_argument
    add("--index", type=int, required=True, help="the number of this machine's first worker")
    add("--store", required=True, metavar="URL")
    add("--dir", type=absolute, required=True, help="for the workers' data and logs")
    add("--address", type=socket.gethostbyname, required=True, help="at which others reach this machine")

    parser = add_command(commands, "cold-churn", run_client)
    _add_churn_options(parser)
    add_table_options(parser, scale=100)
    many_machines.add_store_options(parser)
    add = parser.add_argument
    add("--query", default="wide")
    add("--calm-runs", type=int, default=3, help="at most, before --start-at")
    add("--calm-seconds", type=float, help="what the query takes when calm; with it there is no calm run")


def _add_churn_options(parser) -> None:
    add = parser.add_argument
    add("--join", type=names, required=True, help="URLs of the coordinators")
    add("--count", type=int, required=True, help="of workers on all machines")
    add("--profile", choices=churn.PROFILES, default="harsh")
    add("--seed", type=int, default=1)
    add("--start-at", type=float, required=True, help="the Unix time until which the fleet is calm")
    add("--duration", type=float, default=150, help="seconds in which faults come, and queries are begun")


def _faults(options: Options) -> list[churn.Fault]:
    return churn.schedule(options.profile, churn.Span(options.count, 0, options.duration), options.seed)


def run_worker(options: Options) -> bool:
    """This machine's workers, with their caches off, and their part of the churn, until interrupted."""
    places = {"store": options.store, "address": options.address, "join": options.join}
    slots = [("worker", options.index + n) for n in range(options.workers)]
    with (
        contextlib.suppress(KeyboardInterrupt),
        Cluster(options.dir, None, worker=measure.NO_CACHES, binary=options.binary, **places) as cluster,
        # Two workers' memory would not fit the machine for long.
        Reclaimer(Holdfast(options, cluster).start_node, slots, burial_seconds=10) as reclaimer,
    ):
        reclaimer.start = options.start_at
        reclaimer.play(_faults(options))
        signal.pause()
    return True


def run_client(options: Options) -> bool:
    """Runs the query calm, and then back to back while the workers' machines play the churn. Checks every answer."""
    client = Client(options.join, patience=3600)
    answers = {options.query: many_machines.stored_answer(options, options.query)}
    options.out.mkdir(parents=True, exist_ok=True)

    def ask(sql: str, timing: measure.Timing):
        started = time.perf_counter()
        query = client.submit(sql)["id"]
        while (status := client.status(query))["state"] in ("queued", "running"):
            with open(options.out / "progress.jsonl", "a") as progress:
                print(
                    json.dumps({"time": time.time(), "id": query} | status["stats"] | {"workers": None}), file=progress
                )
            time.sleep(0.25)
        result = client.result(query)
        timing.seconds = time.perf_counter() - started
        client.wait_ended(result.id)
        timing.profile = client.profile(result.id).body
        return result.table

    def run(label: str) -> tuple[float, measure.Timing]:
        return time.time() - options.start_at, measure.one_pass(label, ask, options.scale, answers, options.suite)[0]

    runs = [] if options.calm_seconds else [run("calm")]
    while 0 < len(runs) < options.calm_runs and time.time() + runs[-1][1].seconds < options.start_at:
        runs.append(run("calm"))
    calm = options.calm_seconds or statistics.median(timing.seconds for _, timing in runs)
    time.sleep(max(options.start_at - time.time(), 0))
    while time.time() + calm < options.start_at + options.duration:
        runs.append(run(options.profile))
    header = ["churn", "seconds", "over calm", "ideal", "ideal from the notices", "notices", "vanished"]
    header += ["tasks run again", "core-seconds", "writes to the store", "takeovers"]
    header += ["scanned, GB", "shuffled as Arrow, GB", "as sent, GB"]
    rows = [_row(options, began, timing, calm) for began, timing in runs if not timing.fault]
    faults = [f"FAILED OR WRONG: {timing.fault}" for _, timing in runs if timing.fault]
    where = f"{options.query}, SF{options.scale:g} {options.layout}, {options.count} workers, seed {options.seed}"
    raw = {
        "runs": [{"began": began} | asdict(timing) for began, timing in runs],
        "faults": [*map(asdict, _faults(options))],
    }
    publish(options.out, [where, table(header, rows), *faults], raw)
    return not faults


def _row(options: Options, began: float, timing: measure.Timing, calm: float) -> list[object]:
    ended, stats = began + timing.seconds, timing.profile["stats"]
    faults = [fault for fault in _faults(options) if fault.at < ended and began < fault.over]

    return [
        timing.engine,
        f"{timing.seconds:.1f}",
        f"{timing.seconds / calm:.2f}",
        *(f"{churn.ideal(faults, options.count, began, ended, from_notices=it):.2f}" for it in (False, True)),
        *(sum(fault.kind == kind for fault in faults) for kind in ("notice", "vanish")),
        stats["tasks_rerun"],
        round(stats.get("billed_cpu_us", 1000 * stats["cpu_ms"]) / 1e6),
        stats.get("store_puts", ""),
        stats["takeovers"],
        round(stats["scanned_bytes"] / 1e9),
        round(sum(stage["bytes"] for stage in timing.profile["stages"]) / 1e9),
        round(stats["shuffled_bytes"] / 1e9),
    ]
