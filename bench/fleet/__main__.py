"""One machine's part of a run on a large fleet. Give every machine the same command, but for its own name."""

import argparse
import asyncio
import json
import math
import random
import resource
import sys
import threading
import time
from pathlib import Path

from .. import churn
from .largest import LargestQuery, measure_ceiling
from .layout import Layout
from .load import Load, Mix
from .machine import Machine
from .meter import Meter
from .report import latencies


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.fleet", description=__doc__)
    parser.add_argument("layout", type=Path, help="a JSON file: see bench/fleet/layout.py")
    parser.add_argument("machine", help="this one's name in the layout")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("up", help="starts the store, etcd, the coordinators and the meter")
    verbs.add_parser("meter", help="records the counters until it is killed")
    verbs.add_parser("down", help="kills all, and deletes its data")
    add = verbs.add_parser("workers", help="grows the fleet, or shrinks it by notices").add_argument
    add("each", type=int, help="on each of the workers' machines")
    add("--seconds", type=float, default=0, help="over which the change is spread")
    add = verbs.add_parser("phase", help="plays load and faults").add_argument
    add("name")
    add("--start-at", type=float, required=True, help="a Unix time")
    add("--seconds", type=float, default=0)
    add("--each", type=int, required=True, help="how many workers each of their machines has")
    add("--profile", choices=churn.PROFILES, default="calm")
    add("--fault", action="append", default=[], metavar="KIND:ROLE:COUNT@SECOND", help="such as freeze:worker:300@60")
    add("--tiles", type=float, default=0, help="each second")
    add("--ad-hoc", type=float, default=0, help="each second")
    add("--burst", default="0@0", metavar="COUNT@SECOND", help="more tiles, within 10 s")
    add("--large", nargs="*", default=[], metavar="TEMPLATE", help="such as totals, broadcast or shuffle, in turn")
    add("--copies", type=int, default=500, help="that the large queries read")
    add("--largest", type=int, nargs="+", metavar="SCANS", help="only that query, with so many scans in each round")
    add("--slow-workers", action="store_true", help="one has 30%% of its CPU and one a thin link, and neither is lost")
    add = verbs.add_parser("ceiling", help="measures the store's best rate, from all workers' machines").add_argument
    add("name")
    add("--start-at", type=float, required=True, help="a Unix time")
    options = parser.parse_args()
    if time.time() > vars(options).get("start_at", math.inf):
        raise SystemExit("--start-at has passed: give a later time")

    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    machine = Machine(Layout.read(options.layout), options.machine)
    match options.verb:
        case "up":
            machine.up()
            meter = [sys.executable, "-m", "bench.fleet", options.layout, machine.name, "meter"]
            machine.processes.start("meter", 0, meter, machine.dir / "meter")
        case "meter":
            Meter(machine).run()
        case "down":
            machine.down()
        case "workers" if machine.name in machine.layout.workers:
            machine.resize(options.each, options.seconds)
        case "phase":
            play_phase(machine, options)
        case "ceiling" if machine.name in machine.layout.workers:
            measure_ceiling(machine, options.name, options.start_at)


def play_phase(machine: Machine, options: argparse.Namespace) -> None:
    layout, end = machine.layout, options.start_at + options.seconds
    largest = LargestQuery(machine, options.name, options.start_at) if options.largest else None

    def wait() -> None:
        largest.wait(end) if largest else time.sleep(max(end - time.time(), 0))

    def play_faults() -> None:
        played = machine.play(faults_of(layout, options), options.start_at, wait)
        with open(layout.results / f"faults-{machine.name}.jsonl", "a") as out:
            out.writelines(json.dumps(fault | {"phase": options.name}) + "\n" for fault in played)

    faults = threading.Thread(target=play_faults)
    faults.start()
    if machine.name == layout.client and largest:
        largest.run(options.largest, options.copies, options.each * len(layout.workers), end)
    elif machine.name == layout.client:
        burst, burst_at = map(int, options.burst.split("@"))
        rates = {"tiles": options.tiles, "ad_hoc": options.ad_hoc, "burst": burst, "burst_at": burst_at}
        mix = Mix(options.seconds, large=tuple(options.large), large_copies=options.copies, **rates)
        print(latencies(asyncio.run(Load(layout, options.name).play(mix, options.start_at))))
    faults.join()


def faults_of(layout: Layout, options: argparse.Namespace) -> list[churn.Fault]:
    """The same on every machine. A `--fault` lasts 30 s, and a node that it takes is replaced after another 30."""
    slow = ("crawl", "throttle") if options.slow_workers else ()
    span = churn.Span(options.each * len(layout.workers) - len(slow), len(layout.coordinators) - 1, options.seconds)
    faults, draw = churn.schedule(options.profile, span, int(options.start_at)), random.Random(options.start_at)
    faults += [churn.Fault(kind, options.seconds, slot=span.workers + n) for n, kind in enumerate(slow)]
    for text in options.fault:
        kind, role, count, at = text.replace("@", ":").split(":")
        slots = draw.sample(range(span.workers if role == "worker" else span.coordinators), int(count))
        faults += [churn.Fault(kind, 30, refill=30, at=float(at), role=role, slot=slot) for slot in slots]
    return faults


main()
