"""The mix on real machines. Nothing here controls another machine: each runs one command, all with the same seed and
start time, and their records are put together afterwards. Clocks must agree to within a fraction of a second.
"""

import contextlib
import os
import signal
import socket
import time

from harness import Client, Cluster, History
from harness.services.etcd import Member
from harness.services.s3 import S3Part, s3_client, upload
from harness.services.store_proxy import CLOUD, StoreProxy

from . import churn, load
from .cascade import play_cascade
from .directory import Directory
from .engines.holdfast import PATIENCE_SECONDS, Holdfast
from .freight import tables
from .freight.answers import Checker
from .freight.queries import Query, Templates
from .freight.writer import Writer
from .mix import add_data_options, add_load_options, live_files, meter_for, warm_up
from .options import Commands, Options, absolute, add_command, add_node_options, names
from .reclaimer import Reclaimer
from .record import Record, load_records
from .report import report

ETCD_PORTS = (2379, 2380)
COORDINATOR_PORT = 8080


def add_commands(commands: Commands) -> None:
    add = add_command(commands, "service", run_service).add_argument
    add("kind", choices=["etcd", "s3"])
    add("--hosts", type=names, required=True, help="all machines of this service")
    add("--index", type=int, required=True, help="this machine's place in --hosts")
    add("--dir", type=absolute, required=True, help="for its data")
    add("--one-copy", action="store_true", help="of each object in S3, as on the cold rig")
    add("--filers", type=int, default=1, help="how many of S3's machines name its objects; each bears 500 GETs a core")

    parser = add_command(commands, "data", run_data)
    add_data_options(parser)
    parser.add_argument("--upload", metavar="URL", help="copy the tables to this s3:// URL")

    parser = add_command(commands, "nodes", run_nodes)
    _add_run_options(parser)
    add_node_options(parser, workers=1, coordinators=0)
    add = parser.add_argument
    for flag in ("--ledger", "--store", "--tables"):
        add(flag, required=True, metavar="URL")
    add("--dir", type=absolute, required=True, help="for the workers' data and all logs")
    add("--address", type=socket.gethostbyname, required=True, help="at which others reach this machine")
    add("--duration", type=float, default=300, help="seconds in which faults come; the nodes run until interrupted")
    add("--cloud", action="store_true", help="add a cloud store's latency and throttling to $AWS_ENDPOINT_URL")
    for role in ("worker", "coordinator"):
        add(f"--fleet-{role}s", type=int, default=0, help=f"reclaimable {role}s on all machines together")
        add(f"--first-{role}", type=int, default=0, help="the number, among those, of this machine's first")

    parser = add_command(commands, "load", run_load)
    _add_run_options(parser)
    add_load_options(parser)
    parser.add_argument("--tables", required=True, metavar="URL", help="where the other writer adds its files")
    parser.add_argument("--calibrate", type=int, metavar="CORES", help="only print the --rate for a fleet of that size")

    add = add_command(commands, "report", run_report).add_argument
    add("folders", type=absolute, nargs="+", help="that hold the records of all machines")
    add("--where", default="Real machines", help="says on what the figures were measured")


def _add_run_options(parser) -> None:
    add = parser.add_argument
    add(
        "--join",
        type=names,
        default="",
        help=f"URLs of the stable coordinators, which listen from {COORDINATOR_PORT} up",
    )
    add("--profile", choices=churn.PROFILES, default="calm", help="the churn")
    add("--seed", type=int, default=1, help="of the arrivals, the parameters and the faults")
    add("--start-at", type=float, default=time.time() + 60, help="the Unix time at which load and faults begin")
    add("--label", default="holdfast", help="names the run in the report, such as holdfast+lineage")


def run_service(options: Options) -> bool:
    """This machine's part of an etcd (port 2379) or of an S3 service (port 8333), until interrupted."""
    with contextlib.suppress(KeyboardInterrupt):
        if options.kind == "etcd":
            addresses = map(socket.gethostbyname, options.hosts)
            members = [Member(options.dir, f"etcd-{n}", ip, None, ETCD_PORTS) for n, ip in enumerate(addresses)]
            members[options.index].start(",".join(f"{m.name}={m.peer_url}" for m in members), "new")
            signal.pause()
        else:
            with S3Part(
                options.dir, options.hosts, options.index, replicated=not options.one_copy, filers=options.filers
            ):
                signal.pause()
    return True


def run_data(options: Options) -> bool:
    """Makes the freight tables, and prints where they are."""
    folder = tables.tables(options.scale, options.data_seed)
    if options.upload:
        upload(s3_client(os.environ), folder, options.upload)
    print(options.upload or folder)
    return True


def run_nodes(options: Options) -> bool:
    """Runs this machine's nodes and plays their part of the churn, until interrupted."""
    span = churn.Span(options.fleet_workers, options.fleet_coordinators, options.duration)
    slots = [("coordinator", options.first_coordinator + n) for n in range(options.coordinators)]
    slots += [("worker", options.first_worker + n) for n in range(options.workers)]
    places = {"ledger": options.ledger, "store": options.store, "address": options.address, "join": options.join}
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        proxy = stack.enter_context(StoreProxy(options.dir, os.environ["AWS_ENDPOINT_URL"]))
        proxy.set(**CLOUD if options.cloud else {})
        env = {"AWS_ENDPOINT_URL": proxy.endpoint}
        cluster = stack.enter_context(Cluster(options.dir, options.tables, env=env, binary=options.binary, **places))
        fleet = Holdfast(options, cluster)
        for number in range(options.stable):
            fleet.start_stable_coordinator(COORDINATOR_PORT + number)
        reclaimer = stack.enter_context(Reclaimer(fleet.start_node, slots))
        reclaimer.start = options.start_at
        reclaimer.play(churn.schedule(options.profile, span, options.seed))
        if options.profile == "cascade":
            reclaimer.spawn(play_cascade, reclaimer, fleet.client, span, options.seed)
        meter = stack.enter_context(meter_for(reclaimer, fleet, options, proxy.counters))
        record = Record(options.label, options.profile, options.seed, options.duration)
        record.faults, record.readings = reclaimer.played, [meter.readings]
        while True:
            record.save(options.out, options.address)
            time.sleep(5)
    return True


def run_load(options: Options) -> bool:
    """Plays the mix against a running cluster, then checks every answer against a local copy of the tables."""
    checker, history = Checker(tables.tables(options.scale, options.data_seed), live_files(options)), History()
    with Directory(options.join, discover=not options.front_door) as directory:
        client = Client(directory.urls, history=history, patience=PATIENCE_SECONDS)
        if options.calibrate or not options.rate:
            cores = options.busy * (options.calibrate or 1)
            rate = load.rate_for(cores, Templates(0, options.rounds), lambda query: _cpu_seconds(client, query))
            print(f"--rate {rate:.3f}" + ("" if options.calibrate else " for each core of the fleet"))
            return bool(options.calibrate)
        send, counts = load.holdfast_sender(client), load.mixed_counts(options.rate, options.duration)
        planned = load.arrivals(Templates(options.seed, options.rounds), counts, options.duration, options.seed)
        warm_up(send, options, options.rate)
        if (late := time.time() - options.start_at) > 0:
            raise SystemExit(f"warming up ended {late:.0f} s after --start-at: choose a later time")
        time.sleep(-late)
        s3 = s3_client(os.environ) if options.tables.startswith("s3://") else None
        with Writer(live_files(options), options.tables, s3) as writer:
            outcomes, answers = load.play(planned, send, start=options.start_at, grace=options.grace, writer=writer)
    record = Record(options.label, options.profile, options.seed, options.duration, outcomes, ["not checked yet"])
    record.save(options.out, "load")
    print("the load is over; checking answers")
    record.violations = checker.faults(answers) + history.violations()
    record.save(options.out, "load")
    return report([record], options.out, "The client's view")


def _cpu_seconds(client: Client, query: Query) -> float:
    """As the engine counts them, which leaves out the serving of shuffles."""
    result = client.query(query.sql, page_rows=load.EXPORT_PAGE_ROWS)
    client.wait_ended(result.id)
    return client.profile(result.id).stats["cpu_ms"] / 1000


def run_report(options: Options) -> bool:
    """Puts the records of runs together, in tables and plots."""
    return report(load_records(options.folders), options.out, options.where)
