"""What one fault costs: a long query alone on the fleet, hit halfway through."""

import random
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable

from harness import Client, Cluster, History, Node

from . import engines
from .cores import Cores
from .figures import publish, spread, table
from .freight import tables
from .freight.answers import Answer, Checker
from .freight.queries import Query, Templates
from .mix import add_data_options
from .options import (
    Commands,
    Options,
    absolute,
    add_command,
    add_node_options,
    add_service_options,
    names,
    with_settings,
)
from .simulated import simulated_seconds
from .site import Site, open_site


def _freeze(node: Node) -> None:
    node.freeze()
    thaw = threading.Timer(15, node.thaw)
    thaw.daemon = True
    thaw.start()


# Whom each fault hits, and how. Nothing is replaced.
FAULTS: dict[str, tuple[str, Callable[[Node], object]]] = {
    "notice": ("worker", lambda node: node.reclaim(5)),
    "kill": ("worker", Node.kill),
    "freeze": ("worker", _freeze),
    "vanish": ("worker", Node.vanish),
    "kill-owner": ("owner", Node.kill),
    "notice-owner": ("owner", lambda node: node.reclaim(5)),
    "vanish-owner": ("owner", Node.vanish),
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "hit", run_hit)
    add = parser.add_argument
    add("--faults", type=names, default="notice,kill,freeze,kill-owner", help=f"any of {','.join(FAULTS)}")
    add("--durability", type=names, default="adaptive", help="the settings to try")
    add("--runs", type=int, default=3, help="of each fault, in turn with calm runs")
    add("--simulator", type=absolute, help="a build of holdfast-simulator, to give its times beside the real ones")
    add_data_options(parser, scale=6)
    add_node_options(parser, coordinators=2)
    add_service_options(parser, ledger="etcd", store="cloud")


def run_hit(options: Options) -> bool:
    """One worker, or the query's owner, is hit halfway through a query with five shuffles."""
    folder = tables.tables(options.scale, options.data_seed)
    query = Templates(1, options.rounds).query("long", 0)
    trials: dict[tuple[str, str], list[dict]] = defaultdict(list)
    answers, history = [], History()
    with open_site(options, folder) as site:
        for run in range(options.runs):
            for durability in options.durability:
                for fault in ("calm", *options.faults):
                    halfway = trials[durability, "calm"][-1]["seconds"] / 2 if fault != "calm" else 0
                    its_options = with_settings(options, durability=durability)
                    trial, answer = _trial(its_options, site, query, fault, halfway, history)
                    print(f"run {run + 1}, {durability}, {fault}: {trial['seconds']} s")
                    trials[durability, fault].append(trial)
                    answers.append(answer)
    faults = Checker(folder).faults(answers) + history.violations()
    header = ["durability", "fault", "seconds", "/ calm", "tasks", "run again", "CPU s", "MB to the store"]
    fleet = Cores(options.workers, options.worker_cores).describe()
    report = [
        f"{fleet}; freight scale {options.scale:g}, store: {options.store}; median (range) of {options.runs} runs",
        table(header, (_row(key, its, trials[key[0], "calm"]) for key, its in trials.items())),
        *([_beside_the_simulator(options, trials)] if options.simulator else []),
        *faults,
        f"{len(answers)} answers checked, {len(faults)} wrong answers or broken promises",
    ]
    publish(options.out, report, {" ".join(key): its for key, its in trials.items()})
    return not faults


def _trial(
    options: Options, site: Site, query: Query, fault: str, halfway: float, history: History
) -> tuple[dict, Answer]:
    """On a fresh fleet, so that every trial starts as cold as the others."""
    with engines.start("holdfast", options, site) as fleet:
        client = fleet.cluster.client(history=history, patience=1800)
        written, started = site.store_requests().get("bytes_written", 0), time.perf_counter()
        status = client.submit(query.sql)
        if fault != "calm":
            time.sleep(max(started + halfway - time.perf_counter(), 0))
            client = _hit(fleet.cluster, client, status["id"], fault)
        result = client.result(status["id"])
        seconds = time.perf_counter() - started
        stats = client.wait_ended(status["id"])["stats"]
        written = site.store_requests().get("bytes_written", 0) - written
        costs = {"cpu_seconds": round(fleet.cpu_seconds(), 1), "written_mb": round(written / 1e6)}
        trial = {"seconds": round(seconds, 3), "tasks": stats["tasks"], "rerun": stats["tasks_rerun"], **costs}
        if options.simulator and fault == "calm":
            trial["profile"] = _profile(client, status["id"])
        return trial, Answer.keep(query, result.table)


def _profile(client: Client, query: str) -> dict:
    return client.request("GET", f"/v1/queries/{query}/profile").json()


def _hit(cluster: Cluster, client: Client, query: str, fault: str) -> Client:
    """Returns a client of a coordinator that was spared, as a front door would be."""
    status = client.status(query)
    whom, inflict = FAULTS[fault]
    victim = cluster.node(status["owner"] if whom == "owner" else random.choice(status["stats"]["workers"]))
    spared = [node.url for node in cluster.coordinators if node is not victim]
    inflict(victim)
    return Client(spared, history=client.history, patience=client.patience) if whom == "owner" else client


def _row(key: tuple[str, str], trials: list[dict], calm: list[dict]) -> list:
    def column(name: str, digits: int = 0) -> str:
        return spread([trial[name] for trial in trials], digits)

    calm_seconds = statistics.median(trial["seconds"] for trial in calm)
    ratios = spread([trial["seconds"] / calm_seconds for trial in trials])
    return [*key, column("seconds", 2), ratios, *map(column, ("tasks", "rerun", "cpu_seconds", "written_mb"))]


def _beside_the_simulator(options: Options, trials: dict[tuple[str, str], list[dict]]) -> str:
    rows = []
    for (durability, fault), its in trials.items():
        real = statistics.median(trial["seconds"] for trial in its)
        simulated = simulated_seconds(options, trials[durability, "calm"][-1]["profile"], durability, fault)
        rows.append([durability, fault, real, simulated, f"{simulated / real - 1:+.1%}"])
    return table(["durability", "fault", "real seconds", "simulated", "error"], rows)
