"""What faults cost a long query alone on the fleet: one that hits halfway through, or churn from start to end."""

import contextlib
import random
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

from harness import Client, Cluster, History, Node

from . import churn, engines
from .cores import Cores
from .directory import Directory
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
    changed,
    names,
    with_settings,
)
from .reclaimer import Reclaimer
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
# These last as long as the query does, and bring replacements. They need root, as `mix` does.
PROFILES = ("harsh", "zombies")
PATIENCE_SECONDS = 1800


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "hit", run_hit)
    add = parser.add_argument
    add("--faults", type=names, default="notice,kill,freeze,kill-owner", help=f"any of {[*FAULTS, *PROFILES]}")
    add("--durability", type=names, default="adaptive", help="the settings to try")
    add("--runs", type=int, default=3, help="of each fault, in turn with calm runs")
    add("--seed", type=int, default=1, help="of a profile's faults in the first run; each run takes the next")
    add("--simulator", type=absolute, help="a build of holdfast-simulator, to give its times beside the real ones")
    add_data_options(parser, scale=6)
    add_node_options(parser, coordinators=2)
    add_service_options(parser, ledger="etcd", store="cloud")


def run_hit(options: Options) -> bool:
    """One worker, or the query's owner, is hit halfway through a query with several shuffles."""
    folder = tables.tables(options.scale, options.data_seed)
    query = Templates(1, options.rounds).query("long", 0)
    trials: dict[tuple[str, str], list[dict]] = defaultdict(list)
    answers, history = [], History()
    with open_site(options, folder, hosts=any(fault in PROFILES for fault in options.faults)) as site:
        for run in range(options.runs):
            for durability in options.durability:
                for fault in ("calm", *options.faults):
                    halfway = trials[durability, "calm"][-1]["seconds"] / 2 if fault != "calm" else 0
                    its_options = with_settings(changed(options, seed=options.seed + run), durability=durability)
                    trial, answer = _trial(its_options, site, query, fault, halfway, history)
                    print(f"run {run + 1}, {durability}, {fault}: {trial['seconds']} s")
                    trials[durability, fault].append(trial)
                    answers.append(answer)
    faults = Checker(folder).faults(answers) + history.violations()
    header = ["durability", "fault", "seconds", "/ calm", "faults", "tasks", "run again", "CPU s", "MB to the store"]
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
    with _fleet(options, site, fault, history) as (fleet, client, played):
        written, started = site.store_requests().get("bytes_written", 0), time.perf_counter()
        status = client.submit(query.sql)
        if fault in FAULTS:
            time.sleep(max(started + halfway - time.perf_counter(), 0))
            client = _hit(fleet.cluster, client, status["id"], fault)
        result = client.result(status["id"])
        seconds, faults = time.perf_counter() - started, len(played) + (fault in FAULTS)
        stats = client.wait_ended(status["id"])["stats"]
        written = site.store_requests().get("bytes_written", 0) - written
        costs = {"cpu_seconds": round(fleet.cpu_seconds(), 1), "written_mb": round(written / 1e6), "faults": faults}
        trial = {"seconds": round(seconds, 3), "tasks": stats["tasks"], "rerun": stats["tasks_rerun"], **costs}
        if options.simulator and fault == "calm":
            trial["profile"] = _profile(client, status["id"])
        return trial, Answer.keep(query, result.table)


@contextlib.contextmanager
def _fleet(
    options: Options, site: Site, fault: str, history: History
) -> Iterator[tuple[engines.Holdfast, Client, list[dict]]]:
    """Under churn from now on if the fault is a profile. The list grows with each fault that the profile plays."""
    with engines.open_holdfast(options, site) as fleet:
        reclaimer = Reclaimer(fleet.start_node, engines.slots(fleet, options))
        fleet.wait_ready()
        with reclaimer, Directory(fleet.cluster.urls()) as directory:
            if fault in PROFILES:
                span = churn.Span(options.workers, options.coordinators, PATIENCE_SECONDS)
                reclaimer.start = time.time()
                reclaimer.play(churn.schedule(fault, span, options.seed))
            yield fleet, Client(directory.urls, history=history, patience=PATIENCE_SECONDS), reclaimer.played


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
    return [*key, column("seconds", 2), ratios, *map(column, ("faults", "tasks", "rerun", "cpu_seconds", "written_mb"))]


def _beside_the_simulator(options: Options, trials: dict[tuple[str, str], list[dict]]) -> str:
    rows = []
    for (durability, fault), its in trials.items():
        if fault in PROFILES:
            continue
        real = statistics.median(trial["seconds"] for trial in its)
        simulated = simulated_seconds(options, trials[durability, "calm"][-1]["profile"], durability, fault)
        rows.append([durability, fault, real, simulated, f"{simulated / real - 1:+.1%}"])
    return table(["durability", "fault", "real seconds", "simulated", "error"], rows)
