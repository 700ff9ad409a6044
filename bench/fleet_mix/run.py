"""One machine's part in one run. The client says in the store when the run starts, and when it has ended."""

import contextlib
import json
import math
import os
import pickle
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from harness import Client, History, wait_until
from harness.services.s3 import s3_client

from .. import churn, load
from ..counters import node_metrics
from ..directory import Directory
from ..engines.holdfast import PATIENCE_SECONDS
from ..fleet import meter
from ..fleet.commands import ACTIVE_WORKERS
from ..fleet.machine import Machine
from ..fleet.processes import OPENER
from ..freight import tables
from ..freight.answers import Checker
from ..freight.queries import Templates
from ..freight.writer import Writer
from ..options import Options
from ..record import Meter, Record, load_records
from .trino import TrinoMachine

LAYOUT = "lake"
# Enough for the other writer to add one every 5 s for half an hour.
LIVE_FILES = 360
UNCHECKED = "not checked yet"
# From the client's word to the first query.
LEAD_SECONDS = 2


def make_tables(machine: Machine, options: Options) -> None:
    """Every machine makes the same files, for its own store to serve."""
    (link := machine.kit / "tables").unlink(missing_ok=True)
    link.symlink_to(tables.tables(options.scale, options.data_seed, LAYOUT))
    if machine.name == machine.layout.client:
        (link := machine.kit / "live").unlink(missing_ok=True)
        link.symlink_to(tables.live_events(options.scale, options.data_seed, LIVE_FILES, LAYOUT)[0].parent)


class Run:
    def __init__(self, machine: Machine, options: Options) -> None:
        self._machine, self._options, self._layout = machine, options, machine.layout
        self._nodes = TrinoMachine(machine.layout, machine.name) if options.engine == "trino" else machine
        label = f"{options.engine}@{options.rate:g}" + (f"-{options.name}" if options.name else "")
        self._record = Record(label, options.profile, options.seed, options.duration)
        self._name = f"{label}.{options.profile}.{options.seed}"
        self._times_url = f"{machine.store_url}/run/times/{self._name}"
        self._workers = options.each * len(self._layout.workers)

    def play(self) -> None:
        if self._machine.name != self._layout.client:
            return self._play_faults()
        if self._times():
            raise SystemExit(f"{self._name} has been run: give another --name")
        history = History()
        with ThreadPoolExecutor(1) as pool, self._sender(history) as send:
            start = time.time() + LEAD_SECONDS + self._options.warm_seconds
            self._say(start=start)
            faults = pool.submit(self._play_faults)
            try:
                self._play_load(send, start, history)
            finally:
                self._say(start=start, end=time.time())
        faults.result()

    @contextlib.contextmanager
    def _sender(self, history: History) -> Iterator[load.Sender]:
        if isinstance(self._nodes, TrinoMachine):
            with self._nodes.sender(self._workers) as send:
                yield send
            return
        url = self._machine.stable_url
        wait_until(lambda: node_metrics(url).get(ACTIVE_WORKERS) == self._workers, "the workers", interval=0.5)
        with Directory([url]) as directory:
            yield load.holdfast_sender(Client(directory.urls, history=history, patience=PATIENCE_SECONDS))

    def _play_load(self, send: load.Sender, start: float, history: History) -> None:
        """The warm-up's queries come before `start`. They are checked too, but not timed."""
        options, warm = self._options, self._options.warm_seconds

        def arrivals(seconds: float, seed: int) -> list[load.Arrival]:
            counts = load.mixed_counts(options.rate, seconds)
            return load.arrivals(Templates(options.seed, options.rounds), counts, seconds, seed) if seconds else []

        planned = [replace(it, at=it.at - warm) for it in arrivals(warm, -options.seed)]
        planned += arrivals(options.duration, options.seed)
        with Writer(_live_files(self._machine), self._layout.tables, s3_client(self._machine.env)) as writer:
            outcomes, answers = load.play(planned, send, start=start, grace=options.grace, writer=writer)
        measured = [outcome for outcome in outcomes if outcome.at >= 0]
        record = replace(self._record, outcomes=measured, violations=[UNCHECKED, *history.violations()])
        folder = self._layout.results / self._name
        record.save(folder, "load")
        (folder / "answers.new").write_bytes(pickle.dumps(answers))
        (folder / "answers.new").replace(folder / "answers.pickle")
        print(f"{self._name}: {sum(math.isfinite(it.seconds) for it in measured)} of {len(measured)} completed")

    def _play_faults(self) -> None:
        start = wait_until(self._times, "the client to start the run", timeout=1200, interval=0.3)["start"]

        def wait() -> None:
            wait_until(lambda: "end" in self._times(), "the client to end the run", timeout=math.inf, interval=1)

        nodes, services = meter.Meter(self._nodes), meter.Meter(self._machine)
        is_workers = self._machine.name in self._layout.workers

        def levels() -> dict[str, float]:
            workers = self._nodes.processes.running("worker")
            up = sum(not worker.is_frozen or worker.slot >= self._healthy for worker in workers)
            return {"workers": up, "cores": len(os.sched_getaffinity(0)) * is_workers}

        def totals() -> dict[str, float]:
            own = nodes.read()
            return _totals(own, own if self._nodes is self._machine else services.read())

        with Meter(start, levels, totals) as readings:
            played = self._nodes.play(self._faults(), start, wait)
        record = replace(self._record, faults=played, readings=[readings.readings])
        record.save(self._layout.results, self._machine.name)

    @property
    def _healthy(self) -> int:
        return self._workers - self._options.slow

    def _faults(self) -> list[churn.Fault]:
        """The workers in the last slots crawl from the warm-up on, and are never lost."""
        options = self._options
        span = churn.Span(self._healthy, len(self._layout.coordinators) - 1, options.duration)
        crawl = churn.Fault("crawl", options.warm_seconds + options.duration + options.grace, at=-options.warm_seconds)
        slow = [replace(crawl, slot=slot) for slot in range(self._healthy, self._workers)]
        return [*churn.schedule(options.profile, span, options.seed), *slow]

    def _times(self) -> dict[str, float]:
        try:
            with OPENER.open(self._times_url, timeout=10) as reply:
                return dict(json.load(reply))
        except OSError:
            return {}

    def _say(self, **times: float) -> None:
        request = urllib.request.Request(self._times_url, json.dumps(times).encode(), method="PUT")
        OPENER.open(request, timeout=10).close()


def check(machine: Machine) -> bool:
    """Holds the answers of each run that has not been checked yet against DuckDB's."""
    checker, right = Checker(machine.kit / "tables", _live_files(machine)), True
    for file in sorted(machine.layout.results.glob("*/answers.pickle")):
        [record] = load_records([file.parent])
        if UNCHECKED in record.violations:
            record.violations.remove(UNCHECKED)
            record.violations += checker.faults(pickle.loads(file.read_bytes()))
            record.save(file.parent, "load")
            print(f"{file.parent.name}: {len(record.violations)} wrong answers or broken promises")
        right &= not record.violations
    return right


def _live_files(machine: Machine) -> list[Path]:
    return sorted((machine.kit / "live").iterdir())


def _totals(nodes: dict[str, float], machine: dict[str, float]) -> dict[str, float]:
    """Under the names that the mix's report knows."""
    totals = {name: machine[name] for name in ("user_s", "system_s", "idle_s", "iowait_s", "steal_s")}
    totals["cpu_seconds"] = sum(nodes.get(f"{role}_cpu_s", 0) for role in ("worker", "stable", "coordinator"))
    totals["worker_cpu_seconds"] = nodes.get("worker_cpu_s", 0)
    totals["store_cpu_seconds"] = machine.get("store_cpu_s", 0)
    totals["etcd_cpu_seconds"] = machine.get("etcd_cpu_s", 0)
    totals["network_bytes"] = machine["received_bytes"]
    if not any(name.startswith("s3_") for name in machine):
        raise OSError("the store did not answer")
    requests = {name: machine.get(f"s3_run_{name}", 0) for name in ("GET", "HEAD", "LIST", "PUT", "POST")}
    return totals | requests | {"bytes_read": machine.get("s3_run_read", 0), "bytes_written": machine["s3_written"]}
