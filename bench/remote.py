"""Measurements of a cluster that is already running, from any machine that can reach it."""

import itertools
import os
import time
import uuid
from collections import Counter
from pathlib import Path

from matplotlib.figure import Figure

from harness import Client, Oracle, tpc
from harness.clients.client import rows_of
from harness.services.s3 import s3_client, upload

from .figures import publish, table
from .freight import tables
from .freight.answers import Answer, Checker
from .freight.queries import Templates
from .mix import add_data_options
from .options import Commands, Options, add_command, names

STATES = ("active", "draining", "suspect", "gone")


def add_commands(commands: Commands) -> None:
    add = add_command(commands, "remote-tpch", run_tpch).add_argument
    add("--scale", type=float, default=10, help="the scale factor")
    add("--upload", metavar="URL", help="only make the tables, and copy them to this s3:// URL")
    add("--join", type=names, help="URLs of coordinators whose --tables is that copy")
    add("--passes", type=int, default=4, help="passes over the queries; the first finds the caches cold")

    parser = add_command(commands, "remote-long", run_long)
    parser.add_argument("--join", type=names, required=True, help="URLs of coordinators on the freight tables")
    add_data_options(parser)

    add = add_command(commands, "watch", run_watch).add_argument
    add("--join", type=names, required=True, help="the URL of a stable coordinator")
    add("--start-at", type=float, default=time.time(), help="the Unix time of the first reading")
    add("--duration", type=int, default=300, help="seconds")


def run_tpch(options: Options) -> bool:
    """TPC-H on a running cluster. Run it on fleets of several sizes, with the data grown in step, for the speed-up."""
    folder = tpc.tables("tpch", options.scale)
    if options.upload:
        upload(s3_client(os.environ), folder, options.upload)
        return True
    client, queries = Client(options.join), tpc.queries("tpch")
    seconds, answers = {name: [] for name in queries}, []
    for _, (name, sql) in itertools.product(range(options.passes), queries.items()):
        started = time.perf_counter()
        answers.append((name, client.query(sql).table))
        seconds[name].append(time.perf_counter() - started)
    oracle = Oracle(folder, threads=len(os.sched_getaffinity(0)))
    expected = {name: oracle.expected(sql) for name, sql in queries.items()}
    for name, answer in answers:
        expected[name].check(rows_of(answer))
    workers = sum(node["role"] == "worker" and node["state"] == "active" for node in client.nodes().values())
    rows = [[name, *its] for name, its in seconds.items()] + [["total", *map(sum, zip(*seconds.values(), strict=True))]]
    report = [table(["seconds", *(f"pass {n + 1}" for n in range(options.passes))], rows)]
    publish(options.out, [*report, f"SF{options.scale:g} on {workers} workers; every answer is right"], seconds)
    return True


def run_long(options: Options) -> bool:
    """The long query alone, twice. On nodes that play the cascade profile, only the second is hit."""
    client, query = Client(options.join, patience=1800), Templates(1, options.rounds).query("long", 0)
    report, answers, profiles = [], [], {}
    for name in ("calm", "long"):
        started = time.perf_counter()
        result = client.query(query.sql, id=f"{name}-{uuid.uuid4().hex[:16]}")
        seconds = time.perf_counter() - started
        client.wait_ended(result.id)
        answers.append(Answer.keep(query, result.table))
        profile = profiles[name] = client.request("GET", f"/v1/queries/{result.id}/profile").json()
        columns = ["id", "inputs", "tasks", "tasks_rerun", "started_ms", "finished_ms"]
        stages = table(columns, ([str(stage[column]) for column in columns] for stage in profile["stages"]))
        print(f"{result.id}: {seconds:.1f} s")
        report += [f"{result.id}: {seconds:.1f} s", stages]
    faults = Checker(tables.tables(options.scale, options.data_seed)).faults(answers)
    publish(options.out, [*report, *faults, f"{len(answers)} answers checked, {len(faults)} wrong"], profiles)
    return not faults


def run_watch(options: Options) -> bool:
    """Follows the fleet as one coordinator sees it: the workers' states, and what drains and write-behind upload."""
    client, readings = Client(options.join), []
    saved: dict[str, int] = {}
    drained, gone = set(), set()
    for second in range(options.duration):
        time.sleep(max(options.start_at + second - time.time(), 0))
        workers = [node for node in client.nodes().values() if node["role"] == "worker"]
        uploaded = sum(node["saved_bytes"] - saved.get(node["id"], node["saved_bytes"]) for node in workers)
        saved |= {node["id"]: node["saved_bytes"] for node in workers}
        drained |= {node["id"] for node in workers if node["state"] == "draining"}
        gone |= {node["id"] for node in workers if node["state"] == "gone"}
        states = Counter(node["state"] for node in workers)
        readings.append({state: states[state] for state in STATES} | {"uploaded": uploaded})
    summary = (
        f"{len(drained)} workers drained and {len(gone - drained)} went without a drain; "
        f"at most {max(reading['suspect'] for reading in readings)} were suspect at once; "
        f"{sum(reading['uploaded'] for reading in readings) / 1e6:.0f} MB saved, "
        f"at most {max(reading['uploaded'] for reading in readings) / 1e6:.0f} MB in a second"
    )
    publish(options.out, [summary], {"readings": readings, "gone_without_drain": sorted(gone - drained)})
    _plot(readings, options.out / "fleet.png")
    return True


def _plot(readings: list[dict], file: Path) -> None:
    figure = Figure(figsize=(10, 5), layout="constrained")
    states, traffic = figure.subplots(2, sharex=True)
    for state in STATES[1:]:
        states.plot([reading[state] for reading in readings], label=state)
    states.set(ylabel="workers")
    states.legend(frameon=False, ncols=3)
    traffic.plot([reading["uploaded"] / 1e6 for reading in readings])
    traffic.set(xlabel="seconds", ylabel="outputs saved, MB/s")
    figure.savefig(file, dpi=110)
