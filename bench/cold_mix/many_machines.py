"""The cold mix with a machine for each worker, and a head for the store, the ledger, the coordinators and the client.

No machine controls another. All get the same options and the same start time, from which each works out when every run
begins. Their clocks must agree to within a fraction of a second.
"""

import contextlib
import json
import socket
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, History
from harness.services.etcd import Etcd
from harness.services.s3 import BUCKET, S3, s3_env
from harness.services.store_proxy import CLOUD, StoreProxy
from harness.system.process import wait_until

from .. import load
from ..cold.measure import NO_CACHES
from ..engines.holdfast import Holdfast
from ..freight.answers import Checker
from ..mix import meter_for
from ..options import Commands, Options, absolute, add_command, changed
from ..reclaimer import Reclaimer
from ..record import Record, load_records
from . import report, workload

STORE_PORT = 8079
# Each run's stable coordinator has the next port, so that no worker of the run before joins it.
FIRST_COORDINATOR_PORT = 8080


def add_commands(commands: Commands) -> None:
    def command(name: str, run):
        parser = add_command(commands, name, run)
        workload.add_options(parser)
        add = parser.add_argument
        add("--head", type=socket.gethostbyname, default="localhost", help="the machine that runs cold-mix-head")
        add("--start-at", type=float, help="the Unix time of the first run, by which the head has made its tables")
        add("--lead", type=float, default=40, help="seconds of each run for starting, and for timing queries alone")
        add("--tail", type=float, default=15, help="seconds of each run after --duration")
        return add

    command("cold-mix-head", run_head)
    add = command("cold-mix-worker", run_worker)
    add("--index", type=int, required=True, help="this machine's number among the --workers")
    add("--address", type=socket.gethostbyname, required=True, help="at which others reach this machine")
    command("cold-mix-report", run_report)("folders", type=absolute, nargs="+", help="every machine's --out")


def run_head(options: Options) -> bool:
    """All of the cold mix but the workers."""
    folder, checked = workload.make_tables(options), []
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        etcd, s3 = stack.enter_context(Etcd(scratch / "etcd")), stack.enter_context(S3(scratch))
        proxy = stack.enter_context(StoreProxy(scratch, s3.endpoint, address=options.head, port=STORE_PORT))
        proxy.set(**CLOUD, bytes_per_s=options.store_rate * 1e6)
        tables = s3.upload(folder)
        for number, record, start, cluster in _runs(options, options.head, tables, etcd):
            fleet, history = Holdfast(options, cluster), History()
            fleet.start_stable_coordinator(FIRST_COORDINATOR_PORT + number)
            reclaimer = Reclaimer(fleet.start_node, [("coordinator", slot) for slot in range(options.coordinators)])
            wait_until(lambda its=fleet: _active_workers(its) == options.workers, "every worker had joined")
            planned, reclaimer.start = workload.arrivals(options, record.seed), start
            with fleet.sender(history) as send:
                alone = workload.time_alone(send, [arrival.query for arrival in planned])
                assert time.time() < start, "give a longer --lead"
                with meter_for(reclaimer, fleet, options, proxy.counters) as meter:
                    grace = options.duration + options.tail - planned[-1].at
                    record.outcomes, answers = load.play(planned, send, start=start, grace=grace)
            record.readings, record.violations = [meter.readings], history.violations()
            _alone_file(options.out, record).write_text(json.dumps(alone))
            print(*report.row(record, alone, options), sep="  ", flush=True)
            checked.append((record, answers))
    checker = Checker(folder)
    for record, answers in checked:
        record.violations += checker.faults(answers)
        record.save(options.out, "head")
    return not any(record.violations for record, _ in checked)


def run_worker(options: Options) -> bool:
    """One worker of the cold mix, with its part of the churn."""
    options = changed(options, worker_set=[*NO_CACHES.items(), *options.worker_set])
    for number, record, start, cluster in _runs(options, options.address):
        cluster.join = [f"http://{options.head}:{FIRST_COORDINATOR_PORT + number}"]
        fleet = Holdfast(options, cluster)
        reclaimer = Reclaimer(fleet.start_node, [("worker", options.index)])
        reclaimer.start = start
        with reclaimer, meter_for(reclaimer, fleet, options, dict) as meter:
            reclaimer.play(workload.faults(record, options))
            time.sleep(start + options.duration + options.tail - time.time())
        record.faults, record.readings = reclaimer.played, [meter.readings]
        record.save(options.out, f"worker-{options.index}")
    return True


def run_report(options: Options) -> bool:
    """Puts the records of cold-mix-head and cold-mix-worker together."""
    options.out.mkdir(parents=True, exist_ok=True)

    def alone(record: Record) -> dict[str, float]:
        files = (_alone_file(folder, record) for folder in options.folders)
        return json.loads(next(file for file in files if file.exists()).read_text())

    runs = [(record, alone(record)) for record in load_records(options.folders) if record.outcomes]
    where = f"{options.workers} machines of {options.worker_cores} cores"
    return report.report(runs, workload.make_tables(options), options, where)


def _runs(
    options: Options, address: str, tables: str | None = None, etcd: Etcd | None = None
) -> Iterator[tuple[int, Record, float, Cluster]]:
    """Waits for each run's time. Gives its number, its record, when its load starts, and this machine's part of it."""
    env = s3_env(f"http://{options.head}:{STORE_PORT}")
    for number, (record, binary) in enumerate(workload.runs(options)):
        begins = options.start_at + number * (options.lead + options.duration + options.tail)
        time.sleep(max(begins - time.time(), 0))
        places = {"ledger": etcd and etcd.new_url(), "store": f"s3://{BUCKET}/run-{number}", "address": address}
        with Cluster(options.out / f"run-{number}", tables, env=env, binary=binary, **places) as cluster:
            yield number, record, begins + options.lead, cluster


def _active_workers(fleet: Holdfast) -> int:
    return sum(node["role"] == "worker" and node["state"] == "active" for node in fleet.client.nodes().values())


def _alone_file(folder: Path, record: Record) -> Path:
    return folder / f"{record.engine}.{record.profile}.{record.seed}.alone.json"
